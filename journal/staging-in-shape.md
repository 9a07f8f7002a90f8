# Reading back in parallel, and staging a tree in its own shape

Times are from 32 idle cores, old and new in turn, three times, built without link-time optimisation. Worst samples are in brackets.
Profiles are from a busy machine, so they count only processor time.

## The read-back

A commit read each finished `write` again on its one thread, to find edits of the staging file.

| Option | Verdict |
|---|---|
| Read only if the change time has moved | It misses an edit through a mapping, and one during a write of the sink's own |
| A lease on the file | Exact, but the root's own opens break it, and it blocks whoever else opens the file |
| Read behind the writer | It misses edits while the output waits for tests, which was the bug |
| Parts of 16 MiB on up to 16 threads, with their CRCs joined | Chosen. It is the same check, at the same moment |

`tree` went from 0.91 GB/s (0.65) to 1.13 (1.10), at 17 CPU-s/GB either way. A second sitting had 0.93 (0.65) and 1.14 (0.46, while
the host withheld processors). The target of 1.5 is missed. What is left is in the hops.

## Small files

For 30,000 files, the commit's thread took 730 ms of processor time, of which 270 were renames. Renames between folders share one lock for the whole
file system, so threads can't help them. The staging thread took 710 ms, and the one that made its blank files 415.

- **Batches.** Small files wait in memory, up to 2 MiB, and four threads write them. That replaces the blanks. A state may be saved
  before its batch is written, since states are saved on the core's thread. So a batch is written when a state has been saved, when
  input pauses, and before any commit or rewind. A crash in between leaves a stale state, as a power loss would.
- **The shape is a side lane.** Making it the only form would have changed every rule of rewinds, repeats, partial commits and restored
  states. Instead anything unusual first flattens it into the numbered bodies, and the old rules apply. The stored format is the same.
- **Hard links from flat bodies into a shape** were rejected: removing the first names would move the change times of published files.
- **Each file keeps its label and its read-back.** Rivals and restored states are told by the labels, so one for the folder isn't as strict.
- **The shape is listed before its rename.** At first it wasn't, and a tester's `sed -i.bak` over the project got its backups published.
  A stranger's file or folder, or changed rights, now flatten it. The figures below are from before this check.
- **A command's kept files are read ahead** by up to six threads. That gained nothing while the sink was the slower.

| Seconds, with the scratch folder in memory | Before | After |
|---|---:|---:|
| Until the first file comes back | 0.50 | 0.53 |
| From then until the command's last file is sent: batches and reading ahead | 0.57 | 0.39 |
| From then until the acknowledgement: batches and the shape | 0.77 | 0.25 |
| The whole run | 1.90 (2.01) | 1.26 (1.37) |

That sitting had eight threads for a batch. With four, and that scratch folder, `command-files` gives 23,500 files a second (21,600) in
6.6 CPU-s, against 15,300 (14,400) in 7.5. That is half the target. The changes weren't timed one by one.

## What is left

- The way in takes 0.5 s. Each file is written to the host's store, and then copied.
- `read_files | write_files` gains little: 1.63 s against 1.87. With eight threads it took a fifth more processor time. It is acknowledged as it goes, so it is renamed file by file.
- A tree with a link, a sparse file or a read-only folder is flattened. One rename would show its later files before those.
- A setgid folder gets no shape. Its folders are narrowed by `chmod`, which cleared that bit for a user outside the group.
- With the scratch folder on a disk that is mounted with `discard`, the run took 6 s before and after, when trees were removed by one thread. Most of that seems to be the removal of the
  command's copies: the store's sync beside the command gives them blocks, and each removal then waits for the disk. Syncing before
  the copy would avoid that, but would hold every first command up for the whole disk's writes.
