# One large item

**Problem.** A command that passed its `memory` ended the run. `resume` asked for the same size, and with a larger one `--reuse` and the cache missed
everything, since their keys had it.

| Option for a pool's large item | Verdict |
|---|---|
| It leaves the pool for an engine of its own | The pool keeps its `each` to `width` and doesn't count such an item, so one command too many would run |
| All of the pool's engines grow | Every item pays for the largest |
| It stays a user, of a kind that has one slot | Chosen. Pools of mixed kinds existed already |

In a mixed pool no item passes one that waits for room, so with four slots an engine nothing would start until some engine had finished all four. So the
engine that was too small takes no more items, and the larger one is asked for at once. When the last large item has ended the pool is plain again, and sends
items ahead. In the simulator, 24 items of 1 s with three steps up took under 9.5 s on 4 slots, in each of five shapes of pool. Their 27 attempts need 7 s.

**A wrong guess** was that a named pool's relief would still work. A producer on the larger engine and its reader share one slot when nothing else moves, but
only an engine of the reader's own kind was looked for. One seed in 3,000 hung. Now a small user may share a larger engine, and a large one has its own asked for first.

**Left.** Only the owner's node knows the size that it has come to. So `resume`, a lost owner and every later run begin with the first size again. The root counts each
size once against `--attempts`, however often it is passed.
