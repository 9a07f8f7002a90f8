# Test reports, and a shell where a step failed

A failed command's files were dropped unless it stood in a `try`, and its engine might be a pod that is gone a second later.

## How the files travel

As an output they would be taken back with the failed attempt, and would join the rules of recovery. They are diagnostics, like the
log, so they take the log's turn and its receipts. One attempt on an engine sends at a time, in pieces of 256 KiB.

## What the tools really write

Small suites were run under pytest, nextest, CTest and Vitest. Their files are the parser's samples.

- The totals can't be trusted. CTest counts a missing program as `skipped`, though it fails the suite for it.
- Vitest writes one `failure` for each soft assertion, so tests are counted, and not elements.
- nextest has `flakyFailure` in a test that passed, and `rerunFailure` beside a `failure`.
- CTest's `classname` repeats the name, and so does Vitest's for a file that doesn't load.

The XML reader holds each text whole, and a test's output has no limit. So it is given one tag at a time.

## Where the shell gets its files

| Option | Why not |
|---|---|
| Leave the folder on its engine | It costs nothing, but a pod is gone, and a host would need a remote terminal. |
| Run the program again up to the step | It repeats outside effects, needs the sources unchanged, and may not fail again. |
| Send the folder to the root | Chosen. It delays the failure and takes disk, so it has limits. |

Searching the files for secrets was the first idea. It misses a key that a step has decrypted. The time of a file's last change
can't be set by a program, so all that changed after a secret was given is left out. That clock lags by up to a tick, so the first step with a
secret waits 11 ms if the folder may hold files. A list of the inputs' paths would need no wait, but memory for every running command.

## What the first limits cost

At first the limits were 256 MiB and 5 to 10 s, a `try` could send too, and only the engine looked out for secrets. A command made
240 MiB of random files and failed (one run each, a debug build on a busy machine):

| | At first | Now |
|---|---|---|
| It fails the run: from its exit to the run's end, and what is kept | 1.9 s, 241 MiB | 0.5 s, 61 MiB |
| A `try` catches it | 1.5 s, 241 MiB | 0.1 s, nothing |
| A secret that came in an input file, a variable or an argument | Saved, and in reports too | Masked |

Only the root knows all of a run's secrets, so it now gets the archive plain, masks it with a `*` for each byte and compresses it.
That sends less in the second over a slow link. Compressed pieces would let one of them cost the root any amount of masking.
Keeping folders only on request would cost nothing, but nobody asks before the failure.
