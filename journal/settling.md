# Settling a finished command

## The problem

A sink's result arrived when its output was staged, so a playlist could appear before its segments, and `after: [saved]`
could start before the file existed. Making the result wait for the acknowledgement alone deadlocks: in
`build | write(a)` beside `build | test(after: [saved])`, the group can't be committed until the test has read the build.

Separately, losing the engine of an `each` at item 180 of 200 ran the build and every test again, since all were one group.

## Options

Only the last was built. The others were compared by reasoning.

| Option | Why not |
|---|---|
| Copy every command's output before anyone reads it | All bulk data crosses the root, and no pipeline streams |
| Refuse programs in which a result meets its own producer | They are the ordinary ones |
| A second kind of commit for commands | Two rules for what is safe, where the cut was the only one |
| **The copy is one more reader, and a finished copy lets a cut leave the other readers behind** | Kept |

The plan gives every nondeterministic connection a copy and a replay, as steps that aren't run unless they are wanted. They
come after the program's own steps, so the paths of checkpoints don't change. A *gate* behind a sink holds its result until
the connection is settled. What a built-in makes of settled data is settled too, so items behind a build commit one by one.

## When a copy is made

- **Needed**, because a gate waits for it: from the first byte.
- **Spare**: a second after the command ends, if its group is still open, and if it gave at most 5 MB for each second of work.
  At that rate the copy takes a twentieth of the work's time on a link of 100 MB/s. The second lets a group that is about to
  end commit with no copy. Neither number was tuned against alternatives.

With no fault, the rows on capped links copy nothing, since their commands are cheap: the root carries at most 4% of the payload.

## Items that have been joined

An `each` dropped an item once it was joined, so only items that waited behind a slower one were ever copied. Behind a packer,
or `gzip`, nothing is acknowledged before the end, and a loss ran them all again.

| Option | Why not |
|---|---|
| Copy the joined stream as it grows, and commit its prefix | One copy for all items, cheap ones too. But the stream would need two producers, a replay and then the `each`. Not built |
| Copy every costly item as it is joined | Doubles what the root stores for `each \| write`, which needs no copy |
| Work out in the plan which readers acknowledge late | It depends on a built-in's state, and on what else is in the group |
| **Keep the item until the `each` is acknowledged past it, or it is copied like any finished step** | Kept |

An `each` on another engine never heard of the commits that it was part of, so one message now tells it. At its end it stays
for its last items only while another command of its group runs, so no run ends later for it. An item under 20 ms is let go.

Commands run in all for 12 items of 2.6 s and 1 MB, three at a time, with the root killed during the last three. 15 is the least.

| Reader of the items | Before | After |
|---|---:|---:|
| `write`, `write_files`, `tar` | 15 | 15 |
| A command, on the root or another engine, by `stdin` or `files` | 22 to 24 | 15 |
| `gzip` | 28 | 15 |
| A command, with the `each` on another engine | 18 | 15 |
| A command, in each item of an outer `each` | 24 | 15 |
| A command; the engine of the `each` is killed instead | 24 | 15 |
| The same at the end of 200 items of 50 ms | 400 | 205 to 210 |
| A command, and the items are cut from 48 MB that a quick command gave | 24 | 15 |
| The same from 144 MB, or the items are `repeatable` | 24 | 24 |

The quick command's copy is paid for by its items' work. Its output is kept on that chance only while it fits in memory, so
that a fast pipeline spools nothing for it. A command that printed before it worked used to lose the start of its output, and so
its copy. It is now credited with 250 ms from the start.

With no fault, 16 at a time into `cat`, three runs each in turn. Release builds without LTO, on a machine at load 75 to 100.

| Items | Before | After |
|---|---:|---:|
| 64 of 1 s and 1 MB, state on tmpfs | 4.28 to 4.33 s | 4.29 to 4.32 s |
| The same on a busy disk | 4.36 to 4.46 s | 4.85 to 4.93 s |
| 64 of 1 s and 4 MB, near the most that is copied, on that disk | 4.68 to 4.91 s | 5.09 to 5.60 s |
| 1,500 of 30 ms and 100 bytes | 4.30 to 4.92 s | 4.61 to 5.65 s |
| 1,500 of 30 ms and 20 kB, each copied to a file | 4.09 to 4.90 s | 5.79 to 8.95 s |
| The same, now that a file takes 250 ms of work | 5.20 to 5.58 s | 5.23 to 5.41 s |

On capped links, once each, in times the floor before and after: `chain` 1.18 and 1.18, `scatter` 1.23 and 1.22, a small `shuffle`
1.85 and 1.74, and a small `busy`, whose time is mostly the cores', 1.29 and 1.41. The root's share of the bytes didn't change in
these, or in `fanout`. The later build has other changes too.

## Before a failure ends the run

A test that failed within a second of the build's end took the build with it. Copying with no patience would race the test, and
cost every run. So a failed run halts all but the copies, and makes those that are worth it, for at most 5 s. With nothing to
copy it ends at once. The failure can overtake the word that the build has finished, so a hand-off whose outputs have all
arrived is waited for too. Only the root does this.

## What went wrong

- A cut that a block passed to the graph around it counted on a copy inside the block, but only a graph's own commit records a
  copy. After `resume`, the command before the block ran again and the run ended as `diverged`. One seed in 84,000 found it.
- An `each` whose items wait for results waits, in effect, for the end of its own input. It has to count as stuck, or that
  input stops at half the spool for ever.

## Left

- An item that waits for a sink's result inside a hand-off keeps its place in `width`.
- A `repeatable` command has no copy, since its connections are in no group.
- `once` and `keep_going` still store outputs by steps of their own (`push_stored`), and not by these copies.

## Copies that failed the run

Copies went through the same sink as a `once` command's output, so they counted against the spool and waited for room. But
they stay until the run ends, and a run whose costly items gave more than `--spool` in all ended as `over_limit`, for copies that it
had never asked for. A test of `stdin()` with a small spool met it in 1 run of 12.

A copy that is refused can't simply be dropped, since its sink is on the root and its owner may be anywhere. So a spare copy never
waits and isn't counted, and the root tells all engines to begin no more once the settled ones come to half of the spool. Copies
under way still finish. The price is that late in a very large run, a loss redoes more.

Counting only committed copies apart wasn't enough: those under way took the room of the `append` that they were waiting behind.
