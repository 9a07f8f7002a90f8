# Groups' turns, restores and copies

Testers, all models, found 29 ways in which a restore, an upgrade or a resume by hand took a group back, repeated a `once` command or
mixed two attempts. Nearly all lay where the code asked who had started a root, or whether the service had replicas.

## A copy publishes nothing of a new attempt unasked

| Option | Verdict |
|---|---|
| Compare the outputs with this run's label first | It can't see a path that the new attempt never names. Not built. |
| Refuse the sink's commit | A `once` command that feeds the sink would be spent first, and then need `--again` a second time. Not built. |
| Refuse at the root's start, from the plans and the journal | Built, in `core/src/coordinator/copied_state.rs`. Nothing has run, so nothing has to be remembered between roots. |

It asks if any unrepeatable command is unfinished and any unfinished sink reads what may vary. It doesn't follow the wires between the
two, so it may ask needlessly. The names are for one root only, as all of `--again` are. With one, `retain` leaves the original's files
beside those of a shorter second attempt, which is why the manual says to remove them first.

## A group's turn

The plan was a second kind of entry beside the note, held by each root. But the note's entry already names a state, and that says who
its last root is and whether it has ended. So the next run asks the state, and no longer whose term that is. Two things were missing. A
root by hand had no endpoint, so it could only be fenced, in the middle of a deployment: it now shows signs of work. And it read the
note only before it took the state: it now does so afterwards too, so that it or the later run sees the other.

A restored folder has lost the note's later entries. To close each group would have been simplest, but would cost every approved build
whenever a data folder moves to another disk. So such a run asks for `--again group:NAME`.

## Meeting a restore

The plan was a number in the database, with the highest in the bucket. That takes a listing each second or each cancel, and misses a
bucket that is restored too. All that a restore sets off is a look at notes, which each start does anyway. So only a live replica has to
notice one, and it has a rising number already: the time of its own last heartbeat. A restored bucket is told by a seal, as a folder is.

## The simulators

The replicas' one was told of each restore by its world, and now has only the real query. The one without replicas now has deployments
that no `once` guards, engines that outlive a displaced root, and a user who gives `--again group:NAME` only truthfully. Its wait for a
root by hand is a model, and it has no bucket, so catching up and the bucket's seal are tested only on real servers.

| Taken out | Seeds that fail |
|---|---|
| The question for a group's run after a restore | 3 of 600, which CI now has |
| The wait of groups after a restore | 0 of 600 |
| The heartbeat's query | 0 of 1,000 |

So only their cases hold the last two.
