# One queue for all replicas

## The problem

The queue, keys and secrets were on one machine's disk, and standbys learned of running runs from lists in the bucket. A model
killed that machine with 200 runs going and 20 queued. All 20 vanished, 150 failed, the other 50 got new ids, and the last was
taken over after 112 s. A repeated `--key` ran a `once` command twice.

Only the chosen options were built, so the others have reasons and no numbers.

## One set of operations

| Option | Verdict |
|---|---|
| A trait of operations, written for each database | About 35 statements twice, and two sets of rules for concurrency to get right. |
| Row locks and `SKIP LOCKED` | Shares, keys and the queue's limit all count before they change, so they need a common lock anyway. |
| Each operation once, in SQL that both take, with writers taking turns under one advisory lock | Chosen. PostgreSQL then behaves as SQLite does, and one suite tests both. Jobs that arrive together share a commit. |

A replica that stands still with the lock loses it after 3 s. Reads, searches and heartbeats have connections of their own,
and never wait for it. Two things differed all the same: PostgreSQL's text can't hold a zero byte, which would have kept a
run with one in its message from ever ending, and it answers `COMMIT` without an error in a transaction that has failed.

An answer can be lost after its commit. So every change can be repeated, and after a failed claim a replica asks which runs
are in its care. Otherwise such a run would have a living replica and no root, for good.

## Whose lease it is

| Option | Verdict |
|---|---|
| An expiry in each row | 10,000 open runs would be thousands of writes a second, for nothing. |
| A session's advisory lock | A fail-over would free them all at once. |
| Roots renew their claims through any replica | It needs a protocol, tokens and a list of replicas in each root. |
| One heartbeat for each replica, and the heir asks each root before it replaces it | Chosen. |

Since an expiry moves only the supervision, it can be short, and a wrong one costs nothing. Restarting a replica then fails no
`once` command, which a standby did. A replica holds another's silence against it only if it was itself being heard at the
time, or after 15 s more. So the end of an outage, or a new primary with another clock, expires nobody.

## Who may start a root

The database says who should run, and the bucket says who may. A turn's name is random, since a database that has lost commits
repeats numbers. An heir follows the `heirs` notes from the run's first turn, and names itself at their end.

The first design stopped there. But a replica that was paused before that walk would wake, follow the notes to a *later* turn,
and succeed it. So it asks the database before each step: a turn is there before it is in the bucket.

A first root never looked for an heir, since it has nothing to fence. One that stood still as it started could therefore begin a
run whose cancel had been confirmed. It now looks once its record is durable. That, and the replica's look for an earlier root,
add two reads of the store to each start.

## Secrets

A key in the database would protect nothing from a dump, and a key that must be given would make the first start harder. So it
is made in the bucket, and `--secrets-key-file` is for those who keep it elsewhere.

## Runs that need one machine

Pinning them would accept a run that a machine's loss stops for good, so they are refused. Only runs that were accepted before
their queue was moved are pinned. Their local state is copied to the bucket and sealed anew, or else each would count as a
restored copy and refuse its `once` commands.

## What real processes showed

A model ran these once each, on one busy machine, with a debug build, the default lease of 10 s, and a store 25 ms away.

| Runs going when a replica is killed with its disk | Their new roots began after | Queued runs that ran |
|---|---|---|
| 24 | 9.3 s in the median, 9.4 s at most | 6 of 6 |
| 200, with the machine's load at about 80 on 32 cores | 17.1 s, 18.8 s | 20 of 20 |
| 24, once roots also kept their logs and own folders in the bucket, at a load of about 160 | 12.4 s, 12.9 s | 6 of 6 |

None got a new id, and in the last row every output and log was right.
Commands restarted a lease later still, since a new root waits out its predecessor's engines.

Three replicas also took 300 runs with a `once` command through 20 kills and pauses of replicas and the database. Every run ended
and reached the webhook once, and no `once` command started twice.
