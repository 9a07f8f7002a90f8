# try-ok-into-command-hangs

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on the fix.
- **How it showed:** With no fault a run stood still for 10 s, if a `try` saved an `each` with `write_files` and its `ok` was
  piped into a command.
- **Cause:** The `each` stayed to have its last items settled, since that command still ran. The command was waiting for the
  sink's result, and that for the `each` to end. The items' copies could never be committed, so only its patience ended the wait.
- **Fix:** An `each` doesn't stay for that if a sink's result waits for it with no command between them. That commit has its items.
- **Test:** `an_each_does_not_stay_for_a_command_that_waits_for_its_sinks_result` (crates/sim/tests/stories/settling_items.rs).
- **Cost:** None known. Speed not measured.
