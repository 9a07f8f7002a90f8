# What a hop costs, and what a small tree's sync did

## The problem

A hop took twice the processor time of a bare TLS one. Two processors were used. *Zen 3* is 32 idle cores with no AVX-512. *AVX-512* is a machine at a load of
50 to 130, where only processor time means much. Builds had no link-time optimisation. Each change had a switch of its own, on the branch `experiment/hop-switches`.

`relay.flow` on Zen 3, for 4 GiB over five hops, before the CRC was changed:

| | CPU-s | | CPU-s |
|---|---:|---|---:|
| TCP | 12.4 | The source and the sink | 3.6 |
| The CRC, 12 passes | 7.9 | The read-back, without its CRC | 2.7 |
| The cipher | 7.8 | `xor` | 1.8 |
| Copies around the cipher | 5.2 | All else | 13.5 |

## What each change gave

| Change | Gain | Kept |
|---|---|---|
| The cipher reads a message where it is | 18.3 to 16.8 CPU-s for 2 GiB, with AVX-512 | Yes |
| It decrypts into the message | 18.3 to 16.4. With both, 15.5 | Yes |
| Either on Zen 3 | None. `ring` works only in place, and AWS-LC is slower there: 26.5 against 24.6 | `ring` still copies |
| The CRC folds 256 bits at a time | 29 GB/s from the cache, where AVX-512 gives 58. Not timed by itself on Zen 3 | Yes |
| mimalloc gets no huge pages, and the heap grows in steps of 48 MiB | `tree.flow` touches 5.8 GB in place of 6.6, with steps of 64 | Yes |
| A bulk output waits 4 ms for more, with no thread | Five commands on 10 Gbit/s: 1.32 s (1.36) against 1.81 (1.83). A scatter gains nothing | Yes |
| Three pipes on one machine, against one | 2.03 s against 2.52, for a tenth more CPU | Yes, as before |
| One acknowledgement for 4 MiB | 24.0 against 24.3 | No |
| No yielding, 256 KiB unsent, slices of 128 or 512 KiB, a window of 4 | Within the noise | No |
| Gathering without its thread | `cat` takes 4.1 s for 2 GiB, against 2.0 | No |

Two [earlier](transport.md) [tries](data-path.md) at the first two rows gained nothing. Why wasn't found.

Not timed by themselves: the read-back has 8 threads in place of 16, since those took 0.62 s/GB for reads that cost the source 0.22. A pipe's reader touches
its buffer while the pipe fills. A fast stream gets [a wider window](capped-connections.md).

Not built:

- **A pool of buffers.** On Zen 3 page faults were 2.4% of `tree.flow`, and at most 3% of `relay.flow`. The 20% that the busy machine showed was probably its host, backing memory at the first touch.
- **Batched credit.** It goes once for half a window already, and rarer acknowledgements changed nothing.
- **A sink that fills a mapping on several threads.** On Zen 3 one `pwrite` thread gave 2.4 GB/s, and four with a mapping 2.75 for 3.5 times the CPU.

## The erratic runs of `command-files`

The slow run was always the first. A host synced its disk after it had stored a new tree. That also wrote the command's copies, and on a disk with `discard` and no journal
each removal then waits for the disk.

| First run, on Zen 3 | Acknowledged, s | Ended, s |
|---|---:|---:|
| The sync beside the command | 1.65 | 3.68 |
| The sync before the copy | 1.60 | 1.66 |
| No sync | 1.35 | 1.42 |

The second would hold every first command up for the whole disk's writes. The sync is there to find [failed writes](bugs/store-trusts-failed-writes.md), so for a copied
tree of up to 256 MiB a hash replaces it. It is checked when the tree is taken, which repairs it, and again in the copy, since cached pages may go in between.
Lent and larger trees are synced as before.

Eight threads copied neighbouring pages of the listing, and so spun on one folder's lock for 0.35 s. They now work far apart. Later runs are no faster for that and the hashing together.

## All together

Three rounds in turn on 32 idle cores without AVX-512, with link-time optimisation only within each crate. The new build has other work of the same day too. Worst in brackets.

| Row | `3291e3fe` | Now | Target |
|---|---:|---:|---|
| `cat`, GB/s | 1.03 (1.02) | 1.12 (1.10) | 1.3: missed. A shell's pipe gave 0.88 to 1.22 |
| `tree`, GB/s | 1.02 (1.01) | 1.18 (1.05) | 1.5: missed |
| Its CPU-s/GB | 16.3 (16.5) | 15.1 (15.3) | 12: missed |
| `relay`, GB/s | 1.03 (1.02) | 1.25 (1.23) | 1.5: missed |
| Its CPU-s/GB | 11.7 (12.2) | 11.6 (11.8) | |
| `command-files`, a second | 19,905 (7,160) | 20,318 (18,769) | 50,000: missed |
| `capped-pair` with 4 GB, s | | 1.68 (1.70) | 1.25 times the floor of 1.28: missed, at 1.31 |
| `capped-stream` with 4 GB, s | | 2.32 (2.50) | |

| On 10 Gbit/s, s | Now | Ray | Dask | Over the best | Target |
|---|---:|---:|---:|---:|---|
| Chain | 1.29 (1.32) | 1.80 | 2.61 | 0.72 | 0.5: missed |
| Scatter | 0.98 (0.99) | 1.17 | 1.39 | 0.84 | 0.8: missed |
| Fan-out | 1.02 (1.13) | 1.35 | 1.82 | 0.76 | 0.45: missed |

The fan-out had 0.64 in an earlier sitting. The old build wasn't run beside it, so a loss isn't ruled out. From S3 and back wasn't timed against the peers.

## What stands in the way

- **A command's narrow pipe.** Its two ends take turns under one lock. In `cat`, the command's read and write took 0.72 s/GB, and the gathering thread's reads 0.73. The chain and the scatter have the same limit.
- **One file's sink** is one thread, at 0.6 s/GB for `pwrite` alone, and the read-back follows it.
- **The fan-out** writes its file for 0.3 s, sends it for 0.5 and reads it for 0.2, one after another. The target allows 0.63.
- **From S3 and back,** MD5 is 40% of the engines' CPU: once to check a download, which can't be shared among threads, and once for each part.
- **Small files** go through four phases that can't overlap: the scan took 0.3 s, the copy 0.35, the way back 0.45 and the commit 0.3. The target allows 0.6 in all.
