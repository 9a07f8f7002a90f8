# thaw-loses-next-checkpoint

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** After a root's death, a thawed command's next checkpoint is refused. If it is the one that a drain asks
  for, it is never saved, and the command starts from nothing.
- **Likely cause.** the new root knows no attempt for the step (crates/engine/src/root/checkpoints/mod.rs:60), and the thawed
  session opens it again only after a failure (crates/checkpoints/src/session.rs:96). So the first save after every change of
  root fails. It is tried again 5 s later, but not once the command has exited, since the closed channel ends that wait as if
  a newer one had come (crates/commands/src/attempt/checkpoint/mod.rs:202).
- **Elsewhere.** any passing failure of a command's last save is final, however much grace is left: also before a retry, and
  after a timeout.
- **Tried.** Nothing yet.
- **A fix to try.** open the step again when the line changes, or let a root that knows no attempt accept the first. Retry a
  last save until the grace ends.
- **Test.** `checks/open-bugs/tests/thaw-loses-next-checkpoint`, which is expected to fail.
