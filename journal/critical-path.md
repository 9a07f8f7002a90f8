# The critical path, from records

## The problem

The page's first path went by the order of events, and was wrong in pools, after approvals and behind `once`. It was
[removed](rule-page.md) until the core recorded what each command last waited for.

## What is recorded

| Record | Where it is known |
|---|---|
| A block or an item came late, and from whom | The step's engine, by the search that gives `waits_for` |
| The item that left a place in the `width` | The `each` keeps the last one's number |
| The guest that left a pool's slot | Its engine keeps the last one's name |
| The engine came | The delegate, when the hand-off arrives |
| The last time that a running command lacked input | Its engine |
| An approval ended | The root, in an event of its own |

A hand-off takes its owner's records along, as times before it was sent, so no clocks are compared. There are at most eight.
Nothing is kept for finished items, no timer is set, and nothing but events reads them.

`Timeline::critical_path` in `core` goes back from the last command. `status` calls it, and the page draws that JSON.

## Options, compared on paper

| Option | Why not |
|---|---|
| Pass a cause with every message and chunk | Exact, but it touches all of `streams`. |
| Only the latest wait | A block that a built-in gives a moment after the engine came would hide the wait for that engine. |
| The path in the root, as it goes | It needs every finished command that may yet be named. |

## What it can't know

- A record may name a subgraph. The command in it whose end is nearest to the wait's is taken.
- The core sees that an input is empty, and not that the process is reading. `sleep 5; cat` counts as waiting.
- A wait for an engine isn't traced to whoever held the orchestrator's places. Time in sources and built-ins is `input` or `finishing`.
- The floor takes commands at the lengths that they had, and leaves out approvals. It isn't the work divided by the slots.

## Cost

60,000 `true` on a pool of 16 slots, release builds, alternately on a 32-core machine, in the root's CPU µs for each command:

| Host | Before | After |
|---|---|---|
| Busy | 193.8, 190.0, 196.3 | 198.3, 199.8 |
| Quiet | 162.0, 169.5 | 169.8, 172.0, 171.5 |

The ranges of all runs overlap, but like for like it is about 3% more. The aim was nothing measurable. The events grew from 36.6 to 43.0 MB, and
`status` of that ended run took 0.8 s in place of 0.1.
