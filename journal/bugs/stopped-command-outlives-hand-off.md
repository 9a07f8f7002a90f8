# stopped-command-outlives-hand-off

Status: fixed

- **Found by:** a model, by reading, and then shown on real processes. A model worked on the fix.
- **How it showed:** A `check: false` command that is slow to stop was stopped by its `take`, and its hand-off finished. The
  engine above was lost, and a second attempt ran beside the first.
- **Cause:** Only the commands of a hand-off that is under way are waited for.
- **Fix:** A hand-off finishes only when the commands that it has stopped are gone. Its output is passed on meanwhile.
- **Test:** `a_command_that_its_reader_stopped_is_gone_first_although_its_hand_off_has_given_all`
  (crates/cli/tests/runs/faults/overlaps.rs).
- **Cost:** If such a command ignores the signal, its engine's place and the acknowledgement of its output wait for `--grace`.
