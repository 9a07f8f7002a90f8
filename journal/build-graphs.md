# Build graphs and named pools

## The problem

A build whose packages a script prints couldn't be written well. As a recursion, 24 packages took 179 builds. Level by level
they took 48 s with starts of 0.5 to 20 s, against a shell's 7. And each `on pool` made a pool of its own, so a recursion held
8 engines for `size: 2` and waited for engines at every level.

## A graph is an `each` whose items are linked

Only the last option was built. The others were compared by reasoning.

| Option | Why not |
|---|---|
| A recursion that passes on one stream of all results so far | A stream is in order, so a slow package holds up all that follow it |
| A plan made at run time, with a step for each package | Only the root makes plans, and the search for a cut is quadratic or worse in a plan's steps |
| A tree of two-way `concat` frames for each item's input | A frame for each edge: about 100 MB for 20,000 edges |
| A step that makes the body wait for a block | Skipping comes free, but every item needs a frame from the start, and `--reuse` stops at a block |
| **Items that start out of order, and read earlier items' outputs** | Kept |

An ordinary built-in sorts the items, so cycles fail, are caught and are replayed like any bad input. Items are numbered in that
order, and so every rule that favours earlier items, for memory, slots and engines, favours dependencies too.

A result is to later items what a block is to a step. They are skipped if it fails, go back to waiting if it is rolled back, and
commit nothing alone until it is settled. An item's input is a list of references. For an item that had finished, only the
input's end is needed, which comes from combining the results' digests.

The `each` takes no checkpoint before its end, since any item may be needed again. When memory is short it drops finished items'
frames and keeps their outputs.

## A user of a named pool has no slot until its input is there

A hand-off starts before its streams do, so `test(files: build.files)` could take the only slot and wait for `build` for ever.

| Option | Outcome |
|---|---|
| Evict by item order, as other pools do | No: a step outside any item is the most urgent, and may read every item |
| Wait until inputs from the pool have ended | Alone, it ends streaming, and hangs on a search, which ends only when its reader says so |
| **That, and let a reader in early for a spare slot; share a slot after a lease of standing still** | Kept |

Standing still wasn't enough. A `check: false` command that prints until its reader stops always works, so `... | head` on a pool
of one never ended, and `yes` had to fill the spool first. Such a reader now waits only until no slot has changed hands for a
lease. The cost is that the reader of a long unchecked test shares its slot too. Letting it in at once would do that to every short one.

A pool can't be taken into a hand-off. Serving a descendant from an ancestor's pool needs a delegate that isn't the owner's
child, with its own rules for leases. Handing off only the steps that work gives the same engines.

## What the simulator found

- A reader whose input had to be made again gave way, and with a spool that loses pages did so for ever. It now gives way once.
- A result that was only retained was the first thing that a full spool dropped, always before a follower could start. It was
  made again 256 times. A reader now pins it while any follower isn't done.
- A `let` around the `each` made stored results count as nondeterministic, and their commands then waited for a commit that
  waited for them.
- Linked items come to their pools in any order, so a later one held the slot that an earlier one needed, and a `once` command
  can't be evicted. Pools in linked items follow the rule for named ones.
- A dropped frame took a replay with it, and its output never ended.

A real run found that no `let` which read a settled input could be settled, in any `each`.

## Left

- With `keep_going` or `cache: true`, results pass through the root, which stores them.
- Ready items start in their order, not by the longest path ahead. That matters only when there are too few engines.
- Only files pass from item to item.
