# Several outputs that are pipes

**Problem.** A command had one stream of bytes besides `stderr`. So a shuffle wrote files, and nothing travelled until a producer had ended. It took 1.89 times the best peer's time.

| Option | Outcome |
|---|---|
| Mix the pipes into one stream, and part them with built-ins | Not built. Recovery and the cache would need no change. But each byte is digested twice, one slow reader keeps all the pipes' bytes, and the mixture differs between attempts, which rules out `repeatable` |
| Descriptors 3, 4 and so on | Not built. Most programs take a path, and `pipes` already has names |
| **A port of the command for each named pipe** | Kept. Each is a stream like `stdout`, with the attempt's stamp, so groups, cuts and the spool have no new rule |

- **No open waits.** The engine holds the reading end, and the guard a writing end. So a pipe can't end early either, and it ends with its command.
- **No pipe waits for another's reader,** until the spool is full. That is the rule for `stdout` and `stderr`.
- **Nothing tells whether a job has yet to open a pipe.** So jobs and daemons are awaited as they are for kept files.
- **Many programs unlink their output, or rename a file over it.** The reader would get nothing, with no error. So the pipe must still be there at the end.
- The cache, `--reuse`, tapes, `live` and checkpoints store three outputs. Such a command is refused with three of those, and left out of the other two.

The simulator gives pipes to its random programs with `--output-pipes`, and the meaning check has them too.

## The shuffle

1 GB from four producers to four consumers, on links of 10 Gbit/s and 32 idle virtual cores. These are three runs in turn, in ms, of release builds without
link-time optimisation. Every checksum was compared.

| | Scratch on disk | ÷ Dask | Scratch in memory | ÷ Dask |
|---|---|---:|---|---:|
| Dask, warm and unencrypted | 421, 402, 424 | | 443, 446, 453 | |
| Ray | 575, 434, 528 | | | |
| Files, `3291e3fe` | 1,304, 1,858, 817 | 3.10 | | |
| Files | 783, 827, 747 | 1.86 | 932, 918, 963 | 2.09 |
| **Pipes, all at once** | 632, 603, 626 | **1.49** | 614, 600, 650 | 1.38 |
| Pipes, written and read one after another | 944, 949, 945 | 2.24 | | |

**The aim of 1.0 is missed.** The links need 205 ms, and starting and ending a run about 55. The old build's spread wasn't traced.
A script that takes its pipes in turn is slower than with files, since all producers then write to one consumer at a time.

On a busy machine, a fifth of the CPU went to the spool. It keeps each pipe's bytes, so that losing a consumer doesn't run every producer again. A
fleeting stream skips that, but only where its producer has one reader: here it would take finished readers back. An eighth was page faults.
