# reuse-trusts-killed-root

Status: fixed

- **Found by** a model, reading how a start takes a result back. Another reproduced it.
- **How it showed.** An install finished, its engine was lost, and it began again. The root was killed before the note of that
  start had reached the file. `--reuse` took the first attempt's result, and succeeded with the install half done.
- **Cause.** A command starts without waiting for its note, and notes aren't synced. A file that lacked its last notes looked whole.
- **Fix.** A root ends its notes with a mark. A result stands only if the root that noted it, and each later one, left that
  mark. That covers a power loss too, and a later root on another machine. Having each command wait for a synced note was
  rejected: it would cost every run a round trip and a sync for each command.
- **Tests.** `a_killed_root_may_not_have_noted_that_a_finished_command_began_again`, in
  `crates/cli/tests/runs/contract/reuse.rs`, and `a_result_stands_only_if_every_root_since_has_left_whole_notes`, in
  `crates/cache/src/notes.rs`.
- **Cost.** Nothing from before a root's death is reused by a later run. A run with `--reuse` [goes on taking results](resumed-reuse-takes-nothing.md).
- **Not covered, and not reproduced.** The second attempt's engine is cut off just as it starts the command, and the run is
  cancelled or fails before a third attempt begins.
