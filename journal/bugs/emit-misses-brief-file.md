# emit-misses-brief-file

Status: open

- **Found by** a model, as what remains after the fix of [emit-blind-spots](emit-blind-spots.md).
- **How it showed.** `emit` misses a file that is made and removed in a new folder before either the engine or its guard has
  woken up to watch it, with exit 0.
- **Cause.** Nothing makes a `mkdir` wait for a watcher.
- **Tried.** The guard's watch shrank the gap from any pause of the engine to the time that two processes take to be
  scheduled. These were weighed and not built. Making the glob's folders beforehand fails a plain `mkdir`. A folder's times
  don't tell a removal from a later creation. `fanotify` watches a whole disk only for root. A seccomp filter that holds
  each removal forbids `sudo`, and lets `unlink` fail with EINTR. Having the kernel stop the command at each new name misses
  other process groups. A command avoids it by writing in its working folder, or in one that came with its `files`.
  Failing when a folder's time is later than all its entries' shows only a removal that came last, and fails a sound
  command that removes a temporary file there in its first moment.
- **Test.** That of emit-blind-spots shows it if the guard is paused too.
  The rest is `checks/open-bugs/tests/emit-misses-brief-file`, which is expected to fail.
- **Cost.** None.
