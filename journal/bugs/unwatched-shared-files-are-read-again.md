# unwatched-shared-files-are-read-again

Status: open
Class: C
Group: 4
Summary: A `shared` tree that gets no inotify watch is read whole after each command, which is slow if it is large. That takes over 32 trees on a machine with the usual limits, or files past half of `fs.inotify.max_user_watches`. Raise that and `max_user_instances`.

- **Found by** a model.
- **How it showed.** With no queue to be had, 60 commands that read one byte of a 200 MB file took 5.0 s on a debug build. They took
  1.2 s with a watch, and 0.9 s in 0.5.0.
- **Cause.** Only content then tells of an edit that keeps a file's size and time. `PORTIONS_MAX` allows 64 trees whatever the limits.
- **A fix to try.** One queue for all of an engine's trees, and watches for the largest files first.
- **Test.** None, since it is a matter of speed.
