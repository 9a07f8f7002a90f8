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

## The command declares its files

**Problem.** All of the above went. It had grown to 1,767 lines, with leases, pidfds and a watch on the whole disk, and had 29 bug
notes. Three could not be fixed, since "it has a later file and nobody has it open" can't be observed: a kill closes a file as its
writer would, and nothing makes a `mkdir` wait for a watcher.

Now the command says when a file is finished. It prints the path to a pipe, or renames the file into a folder that was watched before
the command started. Both queue in the kernel, so a paused engine loses neither. These were weighed and not built:

| Option | Why not |
|---|---|
| Let `emit` alone mean "at success" | A `live` command would give nothing, in silence. It is refused with the upgrade step. |
| Move a declared file away | A command that reads it again would pass or fail by timing. A link leaves it there. |
| Fail whenever a declared file is removed | That doesn't depend on timing, but a camera could never free its disk. |
| Make each declaration wait for the engine | `ffmpeg` keeps its list open and only writes to it, so nothing can hold it. |
| Compare the file's time with the pipe's, to see a change before the link | It is more inference, and only dates the last of several names. |

What timing still decides is loud or right. A file that is removed before its link is made fails the step. One that is changed
before that is given as it then was, and fails the step if it changes again.

**What the change cost.** The old rule never gave a series' last file early, which hid that a stopped `ffmpeg` finishes a short
segment and lists it. So nothing counts once the engine has begun to stop a command. A `repeatable` command's declarations also wait
for its guard to say that no shutdown has begun. A signal to `ffmpeg` alone can't be seen, so `hls.flow` stays one segment behind.
`ffmpeg` writes only one list. A playlist built from its CSV form was a microsecond off in 2 of 10 durations, so the example reads
the names from the playlists themselves.
