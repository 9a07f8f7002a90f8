# The cache, and `--reuse`

## The problem

Runs repeated commands that an earlier run had finished. A hit must ask for no engine, and an entry may be damaged, or go
while it is read, at any moment of recovery. A wrong hit is the worst fault that a cache can have.

## Where a hit comes from

Only the third of these was built. The first two were dropped on paper.

1. **The runner looks it up.** No change to the core, but an engine must start first, and each needs the store's keys.
2. **A lookup step gives a verdict, and an `if` picks a replay or the command.** The verdict can be committed before the
   data has been read, as it is for whatever feeds a `once` command. After a `resume` the run would then hold "hit" for an
   entry that has gone. Pinning the entry costs a copy, and doesn't survive a move of the root to another machine.
3. **The lookup is a command**, run by the root's cache in place of a process (`plan/caching.rs`). Its status is the
   verdict and its outputs are the data, so the two are one attempt. A damaged frame ends it as `Lost`, which already
   means: run again, and retract the readers. Logs, steps, secrets, `try` and `keep_going` needed nothing new. The
   simulator found no wrong output in 13,000 seeds with `--cached 70`, with no change to recovery.

Keeping is a command too, so a run can't end before its entries are written. It digests the inputs again, beside the real
command, so an entry is filed under what the command was given and not under what was looked up. That was too little:
see [cache-mixes-attempts](bugs/cache-mixes-attempts.md). The notes for `--reuse` below have since moved from CRCs to
[hashes](bugs/reuse-equal-crc-swaps-outputs.md).

A hand-off whose commands are all cached runs in place, and lends its needs or its pool to each miss. Moving `on` down in
the compiler would have given two commands of one item two pools. With an `each` inside `on engine()`, every item would
get an engine, so they share a pool of one.

The key needs the system and processor before there is an engine. It takes those that the same orchestrator last gave for
the same needs, and an entry is filed under the true ones. Using the root's own would hand a Mac's result to Linux engines.

## The entry

One file, so that eviction and replacement are atomic. One hash over all of it would have to be checked before the first
byte is used, which reads it twice. So each piece first had a frame with its own keyed hash. Those hashes said nothing outside
their entry. Now the entry ends with a list of plain hashes, one for each 256 KiB, so a chunk can as well come from the host's store.
In a bucket, a second hit of 6.9 MB fetches under 1 MiB, and so does the first hit of a result that differs in its last line.

Hits have since come to [travel by reference](hits-by-reference.md).

## Measured

A dev build on a saturated machine (load 70 to 80 on 32 cores), once each unless a range is given.

| Program | No `cache` | First run | Second run, `--delay 20` |
|---|---|---|---|
| 60 files of 1 MB through `xz` on a pool | | 22.7 s | 2.49 to 2.50 s, and then 0.28 s |
| 500 MB into two commands, and 500 MB out | 5.4 s | 3.5 s | 0.93 s |
| 2,000 `echo`s on a pool | 4.0 s | 7.7 s | 2.7 s |

The 2.5 s were stalls. The command's reader waits for the digest, and the engine took 40 ms for each item to see that.
A digested input now runs ahead at once. The first run of the second row is faster than no cache only by the load's noise.

Each lookup started two threads, one of them only to time the other. With threads that wait a moment for more work, a release
build took 0.91 to 1.26 s for the 2,000 hits, in place of 1.37 to 3.19 s, and half the processor time (three runs each, at load 100).

Not done: a hit that feeds another cached command is still read, to hash it. Its entry could hold the digest.

## `--reuse`

It must work on a run that had no annotation, and that run must pay almost nothing. Keeping every command as the cache does
would hash every input and send every output through the root. Mapping the old journal's paths to the new program's breaks
with any edit, and the journal has no arguments.

So streams are matched by content, with the lengths and CRCs that recovery tracks anyway. A finished command's note has a
hash of its options, the extents of its inputs and outputs, and the outputs themselves if they are small. The new run finds a
larger one by reading through the old state's settled copies. That needs no path, and checks the copy too. The notes ride on
the message that reports the command's end. An allowance bounds them, so a flood of quick commands sends 2 MiB an engine.

A step that is `after:` a command may be reused only if that one was. Blocks could have said whether they are fresh, at the cost
of a change to every message. Instead the plan lists the nearest commands upstream (`plan/lineage.rs`), and the root, which has
looked all of those up by then, checks the list. They must also come from the same earlier run: otherwise a test that passed
after an old build, and failed after the new one, would be taken from the older run. That list has since been
[replaced](reuse.md).
