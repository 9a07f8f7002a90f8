# Hosts, history, usage and sign-in

## The problem

All that a run did was in its own events, so no question about many runs had an answer. `/metrics` had one sum of engine time, which a supervisor added to when it saw a
root's ending. By the code, that missed a root that ended while its replica was gone, and a last root that died.

## History and usage

| Option | Verdict |
|---|---|
| Read the events for each request | A month of usage would read a million files. |
| Put the kinds in the root's ending, and save them as the run ends | A dead root has no ending, and the summary that a new root reads has entries of a fixed size. It also puts more on the path that ends a run. |
| A watch for each run, as for webhooks | Two more writes and a task for every open run. |
| **Mark the run as due when it ends or parks, and read its events afterwards** | One more statement in that transaction. Up to 64 runs then share one commit. |

The offset in the events and the usage move in one transaction, so a second counts once whichever replica reads it. The metric is added from that same commit: two counts
of one thing would only agree by luck. The price is that a run's time is missing until it ends or parks, and that `/metrics` waits up to a second for runs that have just ended.

An event for each engine's release would lose all that a dead root's engines had used. So `engine_time` and `run_finished` carry the root's running total for each kind.

Usage is kept by millisecond, hour and day. A week has two million rows of the first kind, and a period reads at most two hours of those.

Events name only failed tests, and reading every report would be as slow as the first option. So a pass is inferred from the counts, and never from a command that ran
fewer tests, skipped more, or failed more than it named. A shard that swaps one test for another on the same commit can still mislead it.

## Hosts

The orchestrator answers one more kind of greeting, and the service keeps only the runs that its own database gives to the team. Wrong guess: that the `run_id` in a root's
greeting is the service's id. It is the state's, so the first build showed full hosts with no runs. The greeting now has `served_as`.

A host's name could come with the orchestrator's `accepted`, but that can arrive after the engine has. Addresses can't tell two hosts on one machine apart. So it goes in the ticket.

## Sign-in

A list of trusted addresses was rejected: commands run on loopback, where the proxy usually is. The proxy sends a secret. A user is a line like a token's, so the rules for teams
and approvers apply unchanged. The origin is compared with `--public-url`, since a proxy may rewrite `Host`.

## With a million runs

`bench/scale/views.py`: a week of runs in 211 pipelines and 40 teams, a third of them in one pipeline, each with 12 steps, 16 shards and two kinds of engine. 1,000 are queued, and there
is one idle host. A debug build on 32 cores with a load of 90 to 140. Milliseconds, as the median and the worst of 11.

| Request | SQLite | PostgreSQL |
|---|---|---|
| Hosts | 8, 25 | 11, 19 |
| History, 30 runs | 4, 18 | 6, 9 |
| History, 200 runs | 18, 42 | 23, 30 |
| Usage, all | 10, 19 | 9, 15 |
| Usage, the last day | 27, 54 | 22, 24 |
| Usage, nearly a day and an hour at each edge | 47, 67 | 82, 93 |

With one query for each run's row, PostgreSQL's histories took 115, 223 and 156, 388, at a load of 210. They are now fetched 64 at a time. SQLite's figures are from before that.

Usage grows with its answer, so runs that each have another name make it slow.
