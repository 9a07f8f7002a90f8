# emit-gives-file-of-unseen-kill

Status: fixed

- **Found by** a model, as what remains after the fix of
  [emit-gives-file-of-hidden-kill](emit-gives-file-of-hidden-kill.md).
- **How it showed.** A failed command's half-written `emit` file is saved if its status doesn't tell of its writer's
  kill and the engine hasn't seen that writer: it lived only for a moment, the engine was held up, or Linux is older
  than 6.15. So it is if a wrapper that wasn't killed had the file open too, or if the command goes on
  to a new file or is `live`.
- **Cause.** `inotify` doesn't say who closed a file or why, and only a pidfd that was opened in time tells how
  another's child has ended.
- **Tried.** Doubting a file when any of its writers was killed was
  [emit-killed-helper-drops-report](emit-killed-helper-drops-report.md). Doubting one because a later one was closed
  first would drop the whole reports of parallel tests too. Tracing the command forbids debuggers and `sudo`. A command
  avoids it by writing under another name and renaming.
- **Fix.** A command now [declares its files](../emit.md). One that fails gives no others.
- **Test.** `attempts::emitted::a_command_that_fails_gives_only_what_it_declared`, in `crates/cli/tests/runs`, and
  `checks/cases/emit-gives-file-of-unseen-kill`.
- **Cost.** `emit` without `emit_when` is refused.
