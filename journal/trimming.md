# Dropping the old part of `stdin()` and of `live` output

**The problem.** Both are saved before anything reads them, and were kept until the run ended. So the spool bounded how
long a run could publish.

Dropping the oldest data when the spool is full would have been a few lines. But it can't be made again, and a `gzip` or
a command downstream starts from the beginning after a loss. So the root works out what is safe: back from the sinks'
acknowledged checkpoints, to a *floor* for each step. It commits the floors, syncs them, and then drops what is before the
source's. The journal's format is unchanged. `stdin` became a series of logs, whose first has the old name.

A running engine isn't told its steps' floors, and may have thinned one out. So a quarter of the spool is kept as well.
If a step ever goes back further, the run ends by name, and `resume` starts from the floors.

**Checked** once in the simulator, changed so that every `read` was trimmed with nothing to spare and failed if it was
started below its floor. In 3,000 seeds there were 2,196 trims and no such start.

**What failed.**

- A `live` command that printed 150 MB at once filled a spool of 64 MiB before its readers got anywhere, and then their
  sinks had no room to stage. Above half of the spool it now waits for a reader that is behind and still moving.
- With its state in a bucket, commits were slow enough for `stdin()` to fill the spool in the same way. `append` and `stdout`
  may now pass the limit by a quarter beside such a source.
- After a `filter` that passed little, the later steps made no checkpoints, since they only did so when data came. They now
  make one when they have been idle for a moment. Likewise an `each` whose items gave nothing was never committed.

**Measured.** 2 GiB went through `stdin() | chunks | each(gzip) | append` with a spool of 100 MB in 5.3 s, and the state
folder held at most 50 MiB at each second. With so small a spool, a `live` command that is held back gives about 17 MB/s,
an eighth of the spool for each commit.

## Retiring items

**The problem.** Only the source was trimmed. `checks/soak` played 45,000 segments of 4 KiB with a spool of 32 MiB. The root rose to
143 MiB and the ingest's engine to 116, since streams that are kept for a loss filled the buffer and then the spool. Events grew by 719 bytes
a segment, the log by 170, and the root by a counter for each command. By reading, an item with a sink, a `once` command or a settled
output also left checkpoints, a claim and a stored stream.

The floors are now found once a second, and sent down the tree with the lowest offset that each wire's readers may seek. Engines drop
what is before that. The items well before an `each`'s floor are *retired*: their checkpoints, claims and stored streams go.

| Question | Chosen | The other way |
|---|---|---|
| What keeps a retired `once` item from running again | A count in the `each`'s entry, below which it refuses to begin | Its committed checkpoint won't do: behind a slow reader an `each` rightly goes back past that, and replays settled items |
| Where a stored stream's end is recorded | The newest 4,096 stay in the journal | The ledger is never rewritten, and would have gained two entries for each |
| How the log is cut | A hole, and a note of where the rest starts | Renaming would change the offsets that followers, thawed commands and the outbox hold |
| How `events.jsonl` is cut | It is copied and emptied | Zeros would break `jq`, and renaming would lose the root's lock, which is on that file |

**Measured,** with a debug build on a busy machine, 4 KiB segments, `--spool 32MiB` and `--log-limit 4MiB`. Each cell is the median
MiB in the second and the last third of the run.

| Run | Root | Ingest's engine | Saved data | Journal | Events | Log |
|---|---|---|---|---|---|---|
| A million segments, with 26 engines and 4 roots killed: a release build, 57 minutes | 16.8, 17.5 | 5.2, 5.2 | 16.4, 16.3 | 1.1, 1.2 | 0.2, 0.2 | 3.0, 3.0 |
| 600,000 segments, 19 engines killed, before chunks expired | 14.7, 14.8 | 9.7, 9.4 | 16.2, 16.2 | 1.1, 1.2 | 0.2, 0.2 | 3.0, 3.0 |
| 150,000, with 8 engines and 4 roots killed | 13.9, 14.1 | 5.7, 5.7 | 16.3, 16.5 | 1.1, 1.1 | 0.2, 0.2 | 3.0, 3.0 |
| 60,000 whose outputs are stored, 8 engines killed | 16.5, 16.8 | 4.9, 5.7 | 20.5, 21.4 | 1.5, 1.6 | 0.2, 0.2 | 2.9, 3.2 |

With its state and its output in SeaweedFS, for 29,000 segments, the state stayed between 14 and 27 MB once it had filled, and the output
under 0.5 MB. The soak first compared peaks, which called one sample of 37 MiB, taken as a root resumed, growth.

**What went wrong.**

- With its streams trimmed, the ingest's engine still filled its spool, with cached chunks. Those of an endless stream now expire.
- Moving a `let` sent the `each` before it back to item 0, which retiring turned from waste into a failure. The scope's own reader had
  never sought, and so counted as one that wants everything. `checks/history` found it, and the simulator's random moves hadn't.
- Two readers took `events.jsonl` to be whole. A run that waited for an approval looked there for running `live` commands, and stopped
  one whose start had been dropped: the root now counts them. The page of `offshoot view` held an offset into it: `events.jsonl.starts` now
  says where each of the two files starts.
