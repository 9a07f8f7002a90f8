# Files that come out while a command runs

**Problem.** A segmenter's files could only be read after its exit. A file must not go out before it is whole, and whether
a step passes must not depend on how fast the engine looked.

Polling the folder was rejected: a file that is changed, or made and removed, between two looks leaves no trace, so the same
command would pass or fail by timing, or lose a segment in silence. `inotify` gives the changes in their order, and
`emit/series.rs` decides from that order alone. Each file gets a hard link outside the working folder when it appears, so a
slow reader never keeps the command from removing it.

What is still down to timing always fails loudly:

- A file that is removed within moments of its creation may be gone before it is linked.
- A new folder is watched a moment after it is made. A file in it that is already open, and isn't written to again before
  the next one appears, is taken as complete. A later write then fails the step.
- The kernel merges two opens in a row into one report. A lease tells whether a writer is left, but only of the present.

It merges closes too, and a link is made without an open. Either stopped a series for good, so a file that seems to stay open is now
looked at with a lease: see [emit-two-readers-stall-series](bugs/emit-two-readers-stall-series.md).

Not seen: writes through a memory map, and a file that is made and removed in a new folder before that is watched.
