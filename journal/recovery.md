# One mechanism for starting, recovering, moving and resuming

## The problem

Outputs must be those of one fault-free run, although commands differ between attempts and any engine may die. The first
design asked the root to compare every member's end mark, restarted a diverging group under a new attempt number, and
fenced with paths of attempt numbers. It said little of `each` and `if`, or of how an acknowledgement crosses cuts.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Store every command's output on the root, so that it becomes a source | All bulk data crosses the root and is written twice. |
| Tag data with the attempts that it came from | The tags grow with the number of items. |
| Acknowledge by a reply that travels back up the data path | It can't handle joins, and marks would bypass the parents that restart from them. |
| Mirror the whole running graph on the root | The root's work grows with every item at every depth. |
| **Consistent cuts, found in each graph, with a graph standing as one member in the next** | Kept. |

## What was built

- A position is an offset, a digest and whether it is past the end. A mark is a fact about positions, so a stale one can
  cost time but not give a wrong answer. That removed attempt paths from the data path: a slot needs only a ticket.
- A new attempt at a command *retracts* its outputs at once, and readers go back to their own marks. There is no group
  restart. A reader that hasn't sought holds the data, which is what stops readers rerunning the command for each other.
- A reader that stops early on a tainted connection still waits for its end, so one comparison covers that case too.
- `each` puts a boundary after each item, and everything downstream marks there. Cuts are found by stepping back whichever
  end of a connection is ahead.
- A retraction can cross a commit on its way. The sink refuses to go below what is acknowledged, and the root then starts
  the run again from its journal. This keeps the common path free of locks across engines.
- A move is an abort and a start from the latest marks. A first plan had the old host mark and hand over; marks are at
  most 100 ms or 16 MiB old, so that wasn't needed.
- Broken connections are mended in `link`, by sequence numbers, and not by a new seek. The core then sees only two cases:
  a message arrives, or the engine is given up.

## What the simulator and the history check found

Neither found a wrong output in this part (`failures.md` has the one that was found). These would have been a hang, a crash or a needless failure:

| Fault | Cause | Fix |
|---|---|---|
| A subgraph was started and finished for ever | A restored reader sought the end of a connection and believed its own claim | The end is *presumed* until the producer confirms it |
| A stored command ran again after `resume` | `each` forgot the marks of items whose commands were stored only because a `once` command was downstream | The plan says which steps hold anything acknowledged |
| A sink started below its acknowledged bytes | A commit arrived between the sink's creation and its start | The floor is applied at the start |
| A replay was stopped short, and replaced a complete stream | The consumer had everything, so it sought as a stopped reader | A short end never replaces a full one |
| A consumer waited for ever | Its seek overtook the news that its producer was bypassed | The slot is announced again |
