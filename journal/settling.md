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

## What went wrong

- A cut that a block passed to the graph around it counted on a copy inside the block, but only a graph's own commit records a
  copy. After `resume`, the command before the block ran again and the run ended as `diverged`. One seed in 84,000 found it.
- An `each` whose items wait for results waits, in effect, for the end of its own input. It has to count as stuck, or that
  input stops at half the spool for ever.

## Left

- An item that only waits for a sink's result keeps its place in `width`.
- A costly item that is joined at once isn't copied, so the root's death runs it again unless its output was acknowledged.
