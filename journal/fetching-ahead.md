# A slot goes to work that can run, and its files are there

## The problem

At full size the main job's packs spent 40% of their slots' time waiting for files, and 27% if they were small. 20 GB over 20 links
takes 27 s, which is longer than the packs compute, and the links idled through the builds. Three causes:

- An `each` on a named pool began no item beyond its width, so nothing could be sent ahead.
- A pack ran wherever a slot fell free, so 95% of the bytes crossed a link.
- An `each` joins in order. With the longest first, the filters saw hardly a file until the last build had ended.

The 31% of slots that packs held during the builds cost no time in that job, since nothing else wanted them.

## Options

| Option | Verdict |
|---|---|
| Queue packs in lanes, behind builds and one another | Not built. A pack that can't run would get the turn, and a lane binds before anybody knows which slot will be free |
| Ship a pack with no lane, and grant it one later | Not built. It adds a state to every rule against jams |
| Tell one engine, the *berth*, to put the pack's chunks in its cache | Chosen. It is advice: no loan, attempt or slot rests on it, so it can't deadlock or mix attempts |

## What is built

| Rule | Where |
|---|---|
| A command waits for `files` from its pool without a slot, unless they pass 512 MiB or an eighth of the spool, or come as bytes | `execution/fetching_ahead.rs` |
| If the pool has no more slots than the width, the `each` begins two more items for each slot when a `filter` gives their files, and one when their inputs are whole | The same |
| A file that waits to be joined is tried against the waiting filters' conditions: the *preview* | The same |
| Items beyond the width wait up to 1 s for those within it, when all their files end at once | The same |
| A berth is on the host with most of the files, weighed against its load. A free slot takes its own user, then its host's, then any | `placement/berths.rs` |
| A berth fetches three chunks at a time, after all that a reader needs, into a quarter of the spool at most | `streams/shelf/expected.rs` |

## Figures

From the simulator: 20 hosts of 4 engines, with bytes and links at a thousandth of full size, and equal processors. Each is time ÷ limit, and
*free* is the same order of starts with transfers that take no time. Commit fda8ffb6 has the switches that these were taken with.

| 560 commands, seeds 1 to 5 | Before | Without the preview | Now | Free |
|---|---|---|---|---|
| First run | 1.80, 1.92, 1.78, 1.87, 1.91 | 1.86, 1.69, 1.75, 1.78, 1.93 | 1.86, 1.67, 1.75, 1.67, 1.79 | 1.79, 1.70, 1.75, 1.73, 1.77 |
| Second run | 1.58, 1.50, 1.62, 1.58, 1.49 | 1.62, 1.46, 1.63, 1.54, 1.49 | 1.49, 1.39, 1.35, 1.48, 1.44 | 1.36, 1.28, 1.34, 1.32, 1.31 |

| One seed each, first / second run | Before | Now | Share of the bytes that cross a link, first run |
|---|---|---|---|
| 5,600 commands of 0.5 s | 1.31 / 1.32 | 1.11 / 1.10 | 1.00 to 0.53 |
| 1,500 of 0.08 s, on 5 hosts | 1.16 / 1.15 | 1.09 / 1.05 | 1.11 to 0.72 |
| 1,400 of 0.5 s, with delays of up to 70 ms | 1.37 / 1.37 | 1.18 / 1.18 | 0.83 to 0.42 |
| 400 of 2 s, with one large file for each pack | 2.61 / 2.62 | 1.53 / 1.55 | 0.94 to 0.16 |
| 560, on links 27 times as fast | 1.71 / 1.29 | 1.74 / 1.30 | |

Real processes, once each, in a debug build on a busy machine: 140 commands on 5 hosts at 300 Mbit/s took 1.76 and 1.66 before, and 1.66 and 1.56 now,
with 4 to 5% fewer engine-seconds. A pack waited 0.88 and 0.97 s for its files, and now 0.15 and 0.49. With 160 commands and files of 5 MB at
400 Mbit/s, where transfers are short, nothing changed: 1.38 and 1.25. The benchmark's rows are `packs-uneven` and `packs-small`.

## What failed

- **Beginning items ahead lost the order of starts.** The filters end in any order, so short packs took the slots of long ones, and the
  second runs stayed at 1.54 to 1.56. Hence the wait of up to 1 s.
- **A spool of under twice the data took 13.4 times the limit,** against 2.53 before. The root counted a pack's references as unread data, so
  its input could not end without a slot. A filter's references now count only in the stream that it reads: 2.11.
- **Passing only equally long items** sent 0.93 to 0.98 of the bytes in second runs. Items under a quarter of the longest now pass freely: 0.75 to 0.84.
- **Three rounds ahead,** and other weights of load against nearness, gained nothing: 1.10 to 1.14 for the 5,600.
- **Fetching early only for the longer packs** gave a mean of 1.41, 1.42 and 1.43 at three thresholds, against 1.43. That is within the spread of
  the seeds, so it wasn't kept.

## What stands in the way

- **The barrier.** With free transfers the 560 still take 1.70 to 1.79 in a first run and 1.28 to 1.36 in a second, which is above the targets of
  1.6 and 1.25. A first run can't know which build is long, and the longest pack can't start before the last build has ended.
- **The last builds.** With the longest first, a quarter of the pieces are made in the last seconds. The longest pack then shares its links with all
  others, and waits for up to 10 s. Links have no priorities.
- **Data over half of `--spool`** still slows the builds, since their references count as unread on the root: 92 s against 68. With a spool of 0.6 times the data, a first run takes 2.52 and a second 5.39.
- A pool with more slots than the `each`'s width begins nothing ahead, and unnamed pools keep their lanes.
- A pack on a silent engine has its files fetched during the lease only if there is room for a reserve. A berth could do it, and that isn't built.
