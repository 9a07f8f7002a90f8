# A link that one connection can't fill

## The problem

Clouds let one connection carry about 5 Gbit/s, on links of 25 and more. On a short path a session opened a second bulk pipe only above 12 Gbit/s, so it
never did there. `bench capped-pair` and `capped-stream` have that cap: a class of HTB for each connection, chosen by its two ports.

## Options

| Option | Verdict |
|---|---|
| Always several pipes | On a full link they cost threads, and later chunks share it with the one that a reader waits for |
| A lower threshold | 5 Gbit/s may be a cap or the whole link, and no rate tells which |
| Ask TCP what limits it | A shaper and a full link both look like a queue |
| **Double the pipes for 20 ms, and keep them if they carry 15% more** | Built: `link/src/protocol/breadth.rs`. A failed trial is repeated after 0.25 s, and then up to 16 s |

Trials need 200 MB/s on each pipe. A slower sender shares its link, and would win only by taking from others. Pipes are never given up while a session
lasts, but an idle one has no thread.

"Behind" used to mean that every message for 30 ms had found a backlog of 1 MiB. Credit comes in bursts, so that seldom held. It now means that the pipes had
something to write for three quarters of the time.

## Figures

3 GB at 5 Gbit/s a connection, on 25. The floor is 0.96 s, and headers make it 1.0. Two runs each on 32 idle cores, with no link-time optimisation. Worst in brackets.

| Seconds | Four files into `sha256` | One file into `cksum` |
|---|---:|---:|
| One pipe | 5.07 (5.08) | 5.07 (5.07) |
| Trials | 1.32 (1.35) | 2.15 (2.35) |
| And a window of 16 chunks | 1.39 (1.47) | 1.56 (1.58) |
| 24 chunks, and 512 KiB unsent in the kernel | 1.53 (1.60) | 1.81 (1.84) |

Eight chunks can't keep five pipes busy. So a stream that has come at 400 MB/s for 32 MiB gets 16. A slow one doesn't, since it would only queue more on its link.
