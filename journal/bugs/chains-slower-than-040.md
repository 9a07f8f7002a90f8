# chains-slower-than-040

Status: open
Class: C
Group: 9
Summary: In a written hand-off of hundreds of dependent commands, each is slower than the last, and more so than in 0.4.0. A run's first result also comes 23% later, for a reason that isn't known.

- **Found by** `bench`'s rows `commands-chain` (3.5 to 5.1 ms a command) and `first-result` (10.9 to 13.4 ms), in the timing of `16bde652`.
- **Cause, for chains.** Since `6cc33678`, the compiler puts [a whole chain in one hand-off](../brief-commands.md), however long. Its engine then spends its time in
  `Search::run` of `crates/core/src/checkpoints/cuts.rs`, under `review_frame`. At 200 links that is 1.5 ms a link, and the row lost 1.55.
  The change was timed with 100 links, where the search takes 0.3 ms a link.
- **Why it grows** was read from the code, and not counted. `report_cut` searches the whole group from scratch as links end. `step_back` sweeps all connections
  in the order of their wires until nothing moves, so a step back that travels upstream needs a sweep for each link. That would be cubic in the chain's length.
- **Done.** The compiler ends its own chains at 25 links (`a_long_chain_goes_in_parts`). In three rounds in turn, the row then took 2.79, 2.69 and 2.46 ms, against 0.4.0's 3.78, 3.66 and 3.39. `first-result` took 11.2 to 11.5 ms, against 9.2 to 10.3.
  That only bounds the cost: a block that a user writes still pays it.
- **To try.** Have `step_back` look again only at the connections of a member that has moved.
  Recovery rests on that search, so compare its cuts with the present ones in the simulator. It wasn't built.
- **Test.** None yet. Count the calls of `too_far` for 100 and 400 links.

## Chains

The release build of `43ae9ee5` ran the row's program on three cores of a busy machine, and every answer was checked. Figures are CPU-ms of all processes,
from `perf record -e cpu-clock -F 1000`, in three rounds.

| Program | In all | In `cuts::Search` |
|---|---|---|
| 50 links | 183, 204, 228 | 4, 4, 3 |
| 100 links | 369, 451, 311 | 30, 44, 25 |
| **200 links, as in the row** | **1,050, 1,109, 983** | **309, 307, 300** |
| 200, broken every 25 | 784, 728, 660 | 3, 7, 8 |
| 200, broken every 3, so with no chain | 919, 973, 794 | 10, 10, 2 |
| 400 links | 3,247, 3,287, 2,946 | 1,588, 1,548, 1,667 |
| 400, broken every 25 | 1,422, 1,481, 1,165 | 10, 11, 15 |
| 400, broken every 3 | 1,939, 2,011, 1,934 | 132, 143, 135 |

By one run's events, a command's median time in each quarter of the 200 was 3.0, 3.9, 4.6 and 6.3 ms. Broken every 25, it was 3.7, 3.9, 3.5 and 3.0.

A debug build of 0.4.0 had no sample in the search for the row's program. With the 200 links in a written `{ ... } on two`, it had 90 ms there, and `43ae9ee5` had 275,
in one run each. So the search had such a cost before, but this program didn't meet it. Why it is three times as much now wasn't traced.

## The first result

**No cause was found, and the loss wasn't reproduced.** The only build of 0.4.0 at hand was a debug build, which is slower than its release and may hide the difference.
The row's program has no command, and so no chain.

| | 0.4.0, debug | `43ae9ee5`, release |
|---|---:|---:|
| ms from the request, median of 60 in turn | 18.5 | 18.6 |
| CPU-ms; minor faults; sleeps, likewise | 37.3; 2,236; 111 | 32.9; 2,131; 122 |
| Threads started, in one whole run under `strace` | 30 | 32 |
| `fsync`; `fdatasync` | 7; 9 | 9; 9 |
| `sendto`; `recvfrom` | 30; 59 | 30; 59 |

So there is no further message, and the two further syncs were to files in memory, as in the row. The kernel took 15% more samples over 30 runs (2,658 against 2,316), in one
noisy pair. Next, compare two release builds on a quiet machine, span by span: from `engine_requested` to `engine_started` is 13.7 of the 18.6 ms.
