# emit-misses-brief-file

Status: fixed

- **Found by** a model, as what remains after the fix of [emit-blind-spots](emit-blind-spots.md).
- **How it showed.** `emit` misses a file that is made and removed in a new folder before either the engine or its guard has
  woken up to watch it, with exit 0.
- **Cause.** Nothing makes a `mkdir` wait for a watcher.
- **Mended in part at first.** A guard that could also watched the whole scratch disk with `fanotify`, whose reports need no watch
  on the folder. The step then fails as it does for such a file in any other folder. That takes `CAP_SYS_ADMIN`, Linux 5.17
  and a file system with handles. It doesn't cover a folder that was moved into place, a full queue, or an engine that is
  held up just as it takes over the folder above.
- **Tried.** Without that right the system refuses the watch, and afterwards nothing tells the removal of a wanted file from
  that of a temporary one. Making the glob's folders beforehand fails a plain `mkdir`. A seccomp filter that holds each
  `mkdir` forbids `sudo`. Having the kernel stop the command at each new name misses other process groups. A command avoids
  it by writing in its working folder, or in one that came with its `files`.
- **Fix.** A command now [declares its files](../emit.md). One that is gone before its engine has linked it fails the step.
- **Test.** `attempts::emitted::a_file_that_came_and_went_while_the_engine_was_paused_is_not_missed`, in `crates/cli/tests/runs`, and
  `checks/cases/emit-misses-brief-file`.
- **Cost.** `emit` without `emit_when` is refused.
