# cancel-drops-live-output

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** A cancel threw away what a `live` command had just printed, and all that it printed on SIGTERM.
- **Cause:** Every ending dropped `main` with no last commit, and a stopped command's output was read and discarded.
- **Fix:** If a `once` or `live` command has output that isn't stored, a failure, a timeout or a cancel first has every
  engine stop its other work, signal those commands, and carry their output until it is committed
  (`execution/saving.rs`). An engine that has failed keeps working for that. Readers of a `live` command get half a
  second more.
- **Test:** `a_cancel_saves_all_that_a_live_command_printed` (crates/cli/tests/runs/faults/last_output.rs).
- **Cost:** Two new messages. Such a run ends up to `--grace` and 5 s later, and at least half a second with a `live`
  command. A second cancel doesn't wait. An ending as `diverged`, or at a limit other than the timeout, saves nothing
  more.
