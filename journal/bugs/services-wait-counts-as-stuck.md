# services-wait-counts-as-stuck

Status: fixed
Class: C
Group: 20

- **Found by** a model, in the fix of [event-loop-escapes-timeout](event-loop-escapes-timeout.md). It passed in 0.5.0.
- **How it showed.** A client waits on a socket while its service reads one of the command's `pipes`, as a database does for `COPY`.
  With a slow producer, the command reached its `timeout`.
- **Cause.** Only the command's own tree was searched for a wait on its inputs.
- **Fix.** A service's process that holds one of the pipes counts as part of that tree.
- **Test.** `the_time_for_which_a_service_waits_for_the_commands_input_does_not_count`, in `crates/commands`.
