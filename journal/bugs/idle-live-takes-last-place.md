# idle-live-takes-last-place

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on the fix.
- **How it showed:** On `--capacity 1` a `live` command started before any input had come, and kept the only place from the
  step that makes it. After a failure of that step, `resume` needed `--again`.
- **Cause:** Only a `once` command waited for its first input.
- **Fix:** A `live` one does too, if all its piped inputs are known to end. It may have to listen while an endless one is silent.
- **Test:** `a_live_command_does_not_count_as_started_before_its_input_has_begun`
  (crates/cli/tests/runs/faults/again.rs).
- **Cost:** Such a command starts later, and never if its first input waits for it. Stored runs are as before.
