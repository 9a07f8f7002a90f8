# The rule for checkpoints

## The problem

A checkpoint was a rename, which the engine heard of while the command worked on. So it had to guess which renames belonged together, whether a folder was being
removed, and where in the output a rename fell. It did that with eight remembered matches and a dozen timers. A command that failed between the rename of its data and that
of its pointer repeated output. One that moved its file in from another disk saved nothing. [The first design](command-checkpoints.md) has the rest.

## The rule

The command reads `$OFFSHOOT_CHECKPOINT`, and waits. The engine takes every match and kept file, puts a new pipe in place, and answers. The option became
`checkpoint_files`, so no older program silently stops saving.

| Choice | Why |
|---|---|
| A thread blocks in `open` | It is the one way to learn of a reader that needs no timer. With inotify the engine would hold the pipe open, and a mistaken `echo > pipe` would pass for a call that doesn't wait. |
| The pipes are counted, and not emptied | What was taken plus what is queued is exact while the command rests. Emptying would make the call wait for the output's reader. The save still waits for those bytes. |
| Every file is copied during the call | The command may now rewrite a checkpoint in place, so an open descriptor is no longer enough. Skipping files by their times would be a guess again. |
| With no room for copies, the call lasts until the save | The command rests, so its own files are the snapshot. |
| The caller must still be there | SIGTERM may kill the `cat`, and the shell's trap then writes while the files are being copied. |
| A call with no match is refused | The next attempt would get the output so far, and then start from the beginning. |

## What failed

The first test printed the answer to `stdout` and expected it back. It comes after the checkpoint, so the next attempt rightly lacks it.

## What it deleted and cost

`recent.rs`, `renames.rs`, `taking.rs` and `matches.rs`, inotify's part in pipes, the separate snapshot of kept files, and every timer but the pause between tries to save.

A call costs a copy of the files on a disk that can't share blocks, where a large renamed file used to cost a descriptor. That wasn't timed. A command with the option costs its
engine a thread. Programs must ask, and must remove their own old checkpoints.

## Tried independently

A model that hadn't written it ran a job that rewrites 4 MB in place at each step, and checks its files as it starts. It was spoilt after its call and retried three times, and its root was
stopped and resumed four times each with SIGTERM and SIGKILL. A script that spends its time writing and asking was stopped three times by its `timeout`, with a trap that overwrites the checkpoint. Each
carried on from a whole set, and its output was exact. Of two calls at once, only one gets the answer's line.
