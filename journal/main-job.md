# Following the main job's bottleneck

## The problem

The realistic jobs should be within 1.10 of their floors, on slow links and at 10 Gbit/s. `job-release` had slid from 1.13 to 1.39, and
nobody knew why. Events alone didn't tell. Each link's rate, sampled twice a second, did.

Figures are from 32 idle cores without AVX-512, and builds without link-time optimisation. Each gain was measured by turning that one
change off in the same binary. They are medians of three runs in turn, unless a row says otherwise. Every answer was checked.

## Slow links

| Seen | Cause | Change | Time ÷ floor, one run each |
|---|---|---|---|
| An engine sent 53 MB for a package of 35 | The 5 s that a snapshot took to arrive counted as the command's work, which paid for a [spare copy](settling.md) of its output | That time isn't work | `job-release`, 1.38 to 1.18 |
| The cutter's link was full, and yet it got nothing for 1.5 s | A backlog opened more connections. Later chunks then shared the link with the one that it waited for | One bulk connection on a short path | `job-video`, 1.15 to 1.09 |

The first guesses were a second seek for the one, and a missed wake-up for the other. A path of 10 ms or more still gets three connections,
and can still stall in that way. One queue from which they all take would mend it, and wasn't built.

## 10 Gbit/s

| Change | Measured on | Without | With | Kept |
|---|---|---:|---:|---|
| Fragments are decoded into one buffer, and not joined by a copy | Chain, s | 1.28 | 1.21 | Yes |
| One bulk connection here too | Chain, s and CPU-s | 1.21, 20.5 | 1.13, 17.9 | Yes, up to 1.5 GB/s |
| | Fan-out, s and CPU-s | 0.88, 9.6 | 0.85, 7.6 | |
| Spool pages point into a kept file | Shuffle, s | 0.82 | 0.77 | Yes |
| Huge pages as soon as the heap has 8 MiB | Shuffle, s | 0.83 | 0.77 | Yes |
| A fast link is known from the first 4 MiB, so items stop taking turns | `job-assets-fast`, s | 0.71 | 0.65 | Yes |
| A burst of 384 KiB in 4 ms earns a connection its own thread | `job-assets-fast`, s, on another machine | 0.76 | 0.71 | Yes |
| A large kept file is read one chunk ahead | Shuffle, s, there too | 0.77 | 0.73 | Yes |
| A snapshot's batches are passed on from memory, before they are written | `job-build-fast`, s, there too | 1.84 | 1.89 | No. Commit ebd98659 has it |
| On hosts too, a command's output is digested outside the lock | Chain, s | 1.19 | 1.21 | Yes, for engines with many commands, which weren't timed |
| A fast command's output is gathered into whole chunks, for up to 1 ms | Chain, s and CPU-s | 1.21, 20.6 | 1.21, 20.5 | No. Commit 7b1683cd has it |
| Consumers don't spool what they have fetched | Shuffle, s | 0.77 | 0.83 | No |
| Four runtime threads, pipes twice as large, no yielding, 1 MiB unsent, no throttle | Chain, s | 1.21 | 1.22, 1.18, 1.21, 1.23, 1.20 | No |

Runs of one build differ by about 0.05 s, so several of these gains are at the edge of the noise.

A page that points into a file keeps all of that file. So such files come to an eighth of `--spool` at most. Those of a command whose folder
is used again, or that has a limit on memory or disk, are copied as before. The page's checksum covers both kinds alike.

Links faster than 10 Gbit/s weren't measured. If one connection can't reach 1.5 GB/s there, it now stays alone.

## What is left

[The benchmarks](earlier-figures.md#the-main-job-on-capped-links) have the results. These are from timelines and profiles.

| Miss | Where the time goes |
|---|---|
| Shuffle, 0.72 s against Dask's 0.40 | The producers take until 0.32 s to write their files and have them read. The transfer needs 0.21 s, and `cksum` follows it. The peers write no files |
| Fan-out, 0.94 s against 1.42 | The same three phases, of which the link's is 0.41 s |
| Chain, 1.31 s against 1.90 | Each end of a pipe costs its thread 1 CPU-s/GB, which is slower than the link. The kernel's copies and its accounting of pages lead the profile |
| Scatter, 1.20 s against 1.25 | The producer's one pipe runs for 1.0 s |
| A stream's CPU, 1.48 times bare TLS | BLAKE3 and the CRC are a quarter of it |
| `job-assets-fast` | [The large asset](fresh-engines.md) waits for those before it, and then takes 1.21 times the floor by itself |
| `job-build-fast` | The checkout takes 0.23 s to reach the builder, and the output 0.16 s to reach the shards. The link needs 0.05 s for each |
| `job-logs-fast` | 0.09 s pass before the first byte, and one worker ends 0.07 s after another |
| `job-video-fast` | Workers end up to 0.35 s apart |
| `job-release` | The root's link carries the checkout, and then the packages both ways at once, at 12.1 of its 12.5 MB/s. Headers are 4.6% of that. In one timeline on a busy machine, the last maker had the checkout 0.8 s after the first, and the run ended 1.1 s after the last package had come: it had yet to be passed on and tried |
| `job-logs` | It depends on whether a large log comes late: see below. In a draw that gave 1.12, all four links were full until the last second |
| `job-assets` | The large asset came last. Another draw gave 1.08, once, before these changes |

The floor of `job-logs` shares the bytes evenly, which a pool that starts items in order can't. In 10,000 simulated draws of its sizes,
an ideal pool that pays only 4.6% for headers took 1.115 of the floor at the median, and over 1.24 in a tenth of them. Starting the
largest first gave 1.05. That wasn't built: `each` would have to see all its items before it starts one.
