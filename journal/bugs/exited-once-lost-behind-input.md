# exited-once-lost-behind-input

Status: open
Part: 1

- **Found by** a model, testing what is saved of an exited `once` command when its run is cancelled or fails.
- **How it showed.** A `once` command reads the start of a list that is still coming through `parse_json`, prints a receipt and
  exits with 0. The run is cancelled later, or another step fails. The receipt is lost, and only `--again` carries on.
- **Promise.** CMD-8.
- **Likely cause.** `end_once_drained` (crates/core/src/execution/command.rs) holds the exit back until a fallible input has
  ended, and `begin_saving` (crates/core/src/execution/saving.rs) stops what makes that input. So the run waits in vain for the
  output, and then ends without it. `has_unsaved_output` allows for this only if the command is `live`.
- **Test.** `checks/open-bugs/tests/exited-once-lost-behind-input`, which is expected to fail.
