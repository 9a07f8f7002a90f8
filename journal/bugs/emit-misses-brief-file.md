# emit-misses-brief-file

Status: open

- **Found by** a model, as what remains after the fix of [emit-blind-spots](emit-blind-spots.md).
- **How it showed.** `emit` misses a file that is made and removed in a new folder before either the engine or its guard has
  woken up to watch it, with exit 0.
- **Cause.** Nothing makes a `mkdir` wait for a watcher.
- **Mended in part.** A guard that may now also watches the whole scratch disk with `fanotify`, whose reports need no watch
  on the folder. The step then fails as it does for such a file in any other folder. That takes `CAP_SYS_ADMIN`, Linux 5.17
  and a file system with handles. It doesn't cover a folder that was moved into place, a full queue, or an engine that is
  held up just as it takes over the folder above.
- **Tried.** Without that right the system refuses the watch, and afterwards nothing tells the removal of a wanted file from
  that of a temporary one. Making the glob's folders beforehand fails a plain `mkdir`. A seccomp filter that holds each
  `mkdir` forbids `sudo`. Having the kernel stop the command at each new name misses other process groups. A command avoids
  it by writing in its working folder, or in one that came with its `files`.
- **Test.** `attempts::emitted::a_file_that_came_and_went_in_a_new_folder_while_the_guard_was_paused_too_is_not_missed`,
  in `crates/cli/tests/runs`, covers the part that is mended. The rest is `checks/open-bugs/tests/emit-misses-brief-file`,
  which is expected to fail.
- **Cost.** While a command with a folder in an `emit` glob runs, such a guard wakes 50 times a second, and reads of every
  name that is made or removed on that disk. On a busy machine, 60 such commands in a row took 1.2 s in place of 1.1 s.
