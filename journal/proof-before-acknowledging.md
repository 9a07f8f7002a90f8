# Proof before acknowledging

Testers lost acknowledged files in two ways: a sync that couldn't hear of a failed write, and a rename long after the last
look for a rival. The options below were weighed by reading. None was timed.

## Syncs

| Option | Verdict |
|---|---|
| `syncfs` for every commit | It waits for every other program's writes, and overlayfs reports nothing to it. |
| Sync each file as it is closed | A flush for each file of a large tree, on every disk. |
| Read each file back from the disk | Dropping the cache is only a hint. |
| Keep a descriptor until the sync | Chosen. Past 256, the folder is left to a watched `syncfs`, or the files are synced early. |

The first version kept a copy of the writer's descriptor. The test that fails system calls at random showed that this kept
a staging file's lock alive once its unlocking had failed. Locked files are now watched through a descriptor of their own.

## Rivals

| Option | Verdict |
|---|---|
| Lock the folder for a whole commit | A paused root would block its successor, and runs that write other files. Nested sinks would miss it. |
| Exchange the names, and put a rival's file back | After a crash the old file would lie where the staged one is expected. |
| Fail at any file that the commit hadn't seen | A run that follows another would stop halfway through that one's finished tree. |
| Lock one name, and look whether the run's own files were replaced | Chosen. Only the run that is behind fails. |
