# More items than the link can feed

**Problem.** Sixty files, 1 GB in all and one of them a third of that, go to fresh engines and back through a root's link of
200 Mbit/s. All were sent at once, so they shared the link evenly. The small ones all ended late, the large one ended last and came
back alone, and every engine idled for most of the run. A width of 3 was faster, on a tenth of the engine time.

## Options

| Option | Verdict |
|---|---|
| Priorities among an engine's connections | It would mend the order, and leave 60 engines waiting. Not built. |
| Give engines back once they are seen to starve | A command that reads a stream has started by then, so it would run twice. Not built. |
| Send the largest first | Sizes aren't known until the stream has been read. It gains nothing either: in any order, the run takes the total plus the largest. |
| **Items take turns before they ask for an engine** | Chosen. It mends both, and placement knows nothing of it. |

A parent tells the root how many items wait, and how fast they get their turn. The root keeps one start's worth of engines coming,
which is all of them under long delays. Only items that take data as fast as it comes use up a turn, so slow readers hold nobody back.

## Finding the number

Nothing says whether a slow connection is limited by the sender's link or the receiver's. So the number is found by trial: more
items, until the rate stops rising.

- The first version compared each sample with the best so far. One lucky sample made every later one look as if the link had room,
  and it doubled until all 60 were out: 267 engine-seconds at a quarter of the size, against 176 with a smoothed rate.
- Arrivals were confirmed every 2 MB, and on a link that is full both ways the confirmations come in bunches. Samples of 0.5 s
  ranged from 10 to 33 MB/s. Confirming each chunk, and taking samples of up to 2 s once the link has been full, took the full
  job from 665 engine-seconds to 435.

| `python3 bench` row | Before (1 run) | After (median of 3) | At width 3 |
|---|---|---|---|
| `crowd` | 73.2 s, 1,962 engine-seconds | 59.5 s, 435 | 61.8 s, 183 |
| `crowd-streamed` | 46.0 s, 796 | 46.8 s, 282 | 48.4 s, 144 |

## Left

The goal was twice the best width's engine time, and `crowd` takes 2.4 times. Engines whose results are on their way back use up no
turn, and all 60 are started before the link's rate is known. Items whose bodies lie on another engine, or in a store, don't take
turns, since their parent sends only references.
