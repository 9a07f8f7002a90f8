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
