# One owner for who may run a run

The rules were spread between the calls of a service's supervisor, and a real take-over takes 10 s. So `checks/replicas` met a rare order
of events only once in several runs, such as [a forgotten resume](bugs/restored-cancel-claims-take-over.md). They are now the crate `custody`, which has no I/O or clock.

## The form

| Option | Verdict |
|---|---|
| `handle` and `poll`, as in `core` | Dropped on paper. A term is one long sequence with about 40 waits. Each would be a state written by hand, and the move a rewrite |
| The real supervisor on a simulated runtime | Dropped on paper. It wouldn't cover processes, SQLite or blocking threads |
| **`async` rules over the traits `Driver` and `Bucket`** | Kept. The compiler writes the states, and the move could be compared line by line |

The same `Lineage` serves a root, whose calls block, and a supervisor, whose calls wait out outages. It reads each heir's note once.

Still in the driver: the timing of the wait for a silent root, a group's order, releases, and the handlers of cancel and resume. A root isn't handed
its supervisor's facts, and the fence in `storage` is behind no trait.

## The simulator

`every_run_ends_rightly`, in the service's tests, gives one run to up to three replicas for a minute. The rules, the heartbeats and the SQL are the real ones.
Roots, folders, the bucket and the handlers are models. Machines are killed, paused and cut off, requests are slow, repeated or late, the database is
restored, and a user cancels, resumes, and resumes by hand. A seed took 25 to 70 ms on a crowded machine.

It has no hosts. The bugs of [that rule](rule-restores.md) have [a second world](#groups-seals-restores-and-moves).

Each rule was taken out in turn, for 2,000 seeds:

| Without | Seeds that fail | As |
|---|---:|---|
| Following a term of the same run (`restored-cancel-claims-take-over`) | 47 | Wrongly "taken over" |
| The store's note of a cancel | 19 | A cancelled run gets a root |
| The keeper's ending | 248 | An ended run gets a root |
| A root's ending of earlier terms | 17 | Taken back from a stranger, and two others |
| A replica's ending of earlier terms | 6 | Taken back from a stranger |
| Giving up a term that has an heir | 1 | Wrongly "taken over" |
| A cancel's look for a later term (`cancel-misses-forgotten-resume`) | 10, once it had a promise | The cancel misses the root |
| Following heirs from a keeper that was written late | 0 | |
| Catching up with a later term | 0 | |
| The second look for a keeper | 0 | |

It says nothing about the last three, which stay.

## What it found

| Fault | Seeds | Now |
|---|---|---|
| A restored row is from before the run's first root, and the run has since been resumed by hand. The service's new first root took the keeper's note, and the run ended as `invalid` | 10 of 2,000, with the next | A first term that finds a stranger's ends as taken over. A first root never overwrites the note before it has the record |
| The same if the other root was the service's own | | The term is given up, and the next waits for that root |
| A stalled root named itself the heir of its own heir, and hid that one's ending. The move had brought this in | 1 of 20,000 | A root looks for its own heir at each step |

By reasoning alone: a stalled root's write of `keeper` can still land after its heir's. A further take-over then misses that heir's failure, and gives
the run one more root. No seed has shown it.

## Groups, seals, restores and moves

`simulator/lone` has a service without replicas, and about a dozen runs that deploy once. Half are in a group, and some wait for approvals.
Users supersede, answer, cancel and resume, also by hand. An operator restores the database, the whole folder, or files over the folder, with roots
alive or not, moves to replicas and goes back. The seals depend on what a file system keeps, so a model of them would prove nothing: the states, both seals and the
group's note are the real ones, in real folders. The steps of roots, handlers and the move are models that call them, so a call that the product
*leaves out* still shows only in `crates/cli/tests/service`.

Each fix was taken out in turn, for 100 seeds. With all of them in, no seed failed.

| Without | Seeds that fail | As |
|---|---:|---|
| A root's look at its journal (`restore-in-place-drops-outputs`) | 50 | A commit goes to a journal that is gone, or fails |
| The group in the record (`return-by-url-leaves-group`, here by hand) | 18 | A group goes backwards |
| A root's look at the group's note (`queue-backup-revives-superseded-run`, with the next) | 17 | The same |
| The queue's seal | 9 | A rejection is forgotten, or a deployment repeated |
| Its renewal, or the ending of restored runs (`restored-state-forgets-rejection`) | 3 each | A rejection is forgotten |
| The refusal to resume a moved run (`move-leaves-state-unsealed`, and the cause of `undone-move-drops-outputs`) | 16 | A deployment is repeated |
| The state's seal, and its renewal before a claim | 35, 12 | The same, or a group goes backwards |
| `may_have_begun` | 3 | The same |
| A move's closing of groups | 2 | A group goes backwards |
| The refusal to move open runs | 0 | They are barred at the replicas anyway |

It can't show `unsealed-restore-repeats-once`, since only an earlier release makes a state without a seal. Groups at replicas with a restored
PostgreSQL stay with `checks/replicas`.
