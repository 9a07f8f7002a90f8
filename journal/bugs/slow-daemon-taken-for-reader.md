# slow-daemon-taken-for-reader

Status: fixed

- **Found by:** CI, on a slow machine, in `a_script_is_strict_and_has_no_pipe_for_a_missing_input`.
- **How it showed:** A command that started a daemon with `setsid` and `</dev/null`, as the manual says, could fail with "was still reading what the command wrote".
- **Cause:** Between its fork and its `setsid`, the daemon is in the session and has its shell's input. If the guard looked then, and that was a pipe, it was a reader for good.
- **Fix:** A process that has left the session and reads no pipe is a reader no longer, unless its parent is one.
- **Test:** `a_daemon_that_is_slow_to_drop_a_pipe_and_leave_the_session_is_no_reader` (crates/commands/tests/commands/leftovers.rs), which failed before.
