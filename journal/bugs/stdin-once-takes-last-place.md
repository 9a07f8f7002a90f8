# stdin-once-takes-last-place

Status: fixed

- **Found by:** a model. A model worked on the fix.
- **How it showed:** Beside an unrelated `stdin()`, a `once` command started before its input, and kept the only engine from the step that made it.
- **Cause:** Any `stdin()` in the program was taken to mean that the command may have a question to ask.
- **Fix:** The planner follows `stdin()` through streams, blocks and stored commands. Only a command whose `stdin` or `pipes` depend on it
  starts without them.
- **Test:** `a_once_command_leaves_the_last_place_to_its_input_beside_an_unrelated_stdin` (crates/cli/tests/runs/faults/input.rs).
