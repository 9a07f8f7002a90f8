# shared-treatment-refuses-sound-gate

Status: fixed

- **Found by:** a model.
- **How it showed:** An `after` on a checked command is refused if its result goes through a treatment that another call gives
  the output of an unchecked command.
- **Cause:** The check joined all calls of a treatment at its ports.
- **Fix:** What goes into a call is followed out of that call alone (crates/lang/src/emit/crossings.rs).
- **Test:** `each_call_of_a_treatment_is_a_gate_of_its_own` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** None.
