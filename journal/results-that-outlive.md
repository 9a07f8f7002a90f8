# Results that outlive their parent and the root

## The problem

Output that is too bulky to be settled lay only on holders, and holders went with their parent. A root that was killed at 70% of `pack` had 37 s of work
redone, where under 6 were running.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A dormant engine keeps its shelf, and a successor claims chunks by name and digest | A chunk is of no use without its place in a stream. That takes the lineage and transcripts of every `each` in the journal, loans across cores, and a new rule that keeps old bytes from returning. It would need no upstream results, which is its one advantage. |
| Settle more | All bytes cross the root's link, which [is the limit already](where-the-time-goes.md). |
| **Keep a finished command's [tape and token](dormancy.md)** | A thaw already gave the result of a command that had finished as an orphan. It compares inputs, keeps the stamp, and spends the token first. So no rule of safety is new. |

## What stood in the way

Each row from the third was found by a story, with the bound on redone work tightened: a finished attempt gets no new start for a kill above it.

| Obstacle | Change |
|---|---|
| A token took 2 s, a freezer and under 5 MB/s | A result takes 250 ms, no freezer and under 20 MB/s |
| A result was kept for two leases | It stays until a commit passes it, or until 256 later ones or the tapes' quota push it out |
| A new `each` draws new stamps, so nothing behind one matched | *Seams*, below |
| The engines of an earlier stage had left, so it ran again, and all behind it | An engine with bulky results *rests*: it lies dormant when it is let go |
| A frozen reader that differed only at its last byte had swallowed its input, and its successor had all of that made again | Inputs are retained while an attempt is matched |
| Checkpoints said that a stage had finished, so its follower was woken. It then asked for data, the stage was replayed, and the follower was stopped with its engine | An engine that is let go before its thaw rests too. A result can be given to one core twice |

**Seams.** A stamp for each item would be the same for every successor, but a connection's marks are a list, which each checkpoint carries.
Provenance is the same too, but only at a stream's end. So the `each` leaves a record: for this item's stamp, after items of this provenance, it gave that stamp.
A successor that finds the record gives the same. From the first item that differs, none is found.

**Waiting for a runner.** At full size, a silent host cost 20 s because its items awaited their runners beside idle engines, on a fleet with no room for another.
A parent that has lost the engine itself now waits no longer than the item had run, and not at all for a finished one. But a runner that has come,
and is at work on another item, is awaited for longer: all that rests on a result runs again with it.

**What it must not cost.** Below a root with its own orchestrator nothing is kept, since nothing could be woken. No token of a result is journalled in a run's first 2 s,
so short runs write nothing more. The orchestrator evicts dormant engines one at a time, so the root ends all rests at the first sign of a shortage.

## Figures

`python3 bench root-loss served-loss parent-loss`, five seeds, with a debug build on an overloaded machine. A cell has the median seconds redone (and unavoidable), and
then the worst seed's seconds beyond 1.1 times the unavoidable, whose target is 1. Whatever ran below the victim counts as unavoidable. What an orphan starts
after its root's death is in no event, and isn't counted.

| Shape | Root, by hand | Root, served | Parent |
|---|---|---|---|
| `pack` | 3.9 (3.8), 0.2 | 3.4 (3.4), 0.0 | 4.3 (4.2), 0.0 |
| `pack-after` | 6.0 (5.7), 0.0 | 4.1 (4.1), 0.0 | 5.7 (5.6), 0.0 |
| `barrier` | 5.3 (4.8), 0.5 | 4.9 (7.0), 0.0 | 4.5 (4.3), 0.0 |
| `tree` | 5.0 (4.2), 0.3 | 7.9 (6.7), 2.6 | 0.5 (0.4), 0.1 |
| `shards` | 8.6 (10.0), 0.0 | 8.6 (9.9), 0.0 | 8.6 (8.5), 0.0 |
| `shuffle` | 11.8 (11.9), 0.0 | 12.0 (12.0), 0.0 | 11.9 (11.8), 0.0 |

The cause of the one miss, in `tree`, isn't known. By hand a run still takes a lease longer.

With no fault, `pack` took 0.4 to 0.9 s more CPU time for its 50 s of work than with `freeze: false`, in three pairs. The machine was too busy to compare wall times.

Each change from the third row on was switched off by itself, and a story failed, but for giving a result twice. With seams that leave out the
earlier items, 20 of 400 seeds of a written program gave wrong bytes. As built, none of 1,200 did, nor of 5,000 random programs with `--dormancy --followers --served --reuse`.

## What is left

- A command that has run for under 2 s starts again, as does one that can't be frozen.
- A result goes with its engine: after two minutes of rest, or when places are short. What rests on it then runs again, although only its own output is needed. So a long run
  on a full fleet keeps only the stages whose engines it still has. The first option above would mend that.
- One lost result makes all later items of an `each` downstream run again, as within one root.
- A thawed result counts as no work, so it isn't settled afterwards, and is remembered as a short item.
- An item that is made again for a lost reader thaws only if it happens to come to the engine that has its result.
- A result that is taken back just as it thaws is lost, since its next token is still on the way: [the same window](bugs/thaw-window-loses-attempt.md) as for a second root.
