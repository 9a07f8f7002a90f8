# From a push to a status

**The problem.** A team that tried Offshoot on Gitea had to write a bridge of 70 lines. It left a commit red after a successful resume, and four
checks pending after a restart. Both faults have one cause: it turned each event into a request, and events get lost.

## Decisions

Only the chosen designs were built. The others were ruled out by the case that is named with each.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a hook means | Only where to look. The ref's tip is built, so hooks, polls and schedules are one function | Building the hook's commit: a late or replayed hook would supersede a newer run, and deploy an older commit. The price is a listing before each fetch, and that quick pushes are built as one |
| One run among replicas | The ref's head moves in the transaction that accepts the run, if it is still as it was before the repository was asked | An idempotency key alone: a replica with an old view could still start its run last. The key stays, for a database that is restored |
| Statuses | A watch compares what is due with what it has sent, which it keeps only in memory | Storing what was sent: after "send pending, crash, fail again", the stored failure equals the due one, and the forge stays pending. A queue of notices: retries reorder them |
| Starts and commands for the webhook | The same watch, with an offset in the run's events | A notice for each: a webhook that is away would fill the database |
| A program that doesn't compile | A run that is `invalid` from its first transaction | Letting a root find the mistake: it compiles from the disk, where a fork's `use` could name the service's files |
| The sources | The commit is the run's upload | `read_git` in the program: a private repository's pull request has no secret to read it with |
| A fork's rights | The team's run, with its places taken away | A team of its own: its maintainers couldn't see or cancel it, and it would start with no cache |
| When a job is green | When all of a fixed number of commands have succeeded, or with the run | When none of its commands is running: that is also so between two of them. No event says that a `let` is over, which is what stands in the way |
| Where an identity is made | The engine exchanges the run's ticket at the service, once the attempt has leave to start | Signing in the root: every host with a root would hold the key of all teams. A token in the core: it would differ for each attempt, and so change the basis of checkpoints and of dormant attempts |

Two ways for a stranger to pass as the team came up while writing the rule, and each has a test. With Gitea's AGit, a reader opens a pull request whose
two sides are one repository. And repositories that share a hook's secret can vouch for each other's pull request of the same number. So a hook's
description counts only for the very commit that it names, and otherwise the forge is asked.

A token is unknown to other engines and to the root, so they can't mask it. It holds a mark that is one of the run's secrets, and is useless with that masked.

## How soon a push is pending

Gitea 1.25.5 on SQLite, a private repository, a debug build, and a load of about 220 on 32 cores. The status is asked for every 20 ms. Seconds, as median and worst.

| Repository | From the hook to the accepted run | From the hook to pending | From the end of `git push` to pending |
|---|---|---|---|
| 3 files, 7 pushes each | 0.54, 1.17 | 0.70, 1.60 | 1.65, 3.41 |
| 4,538 files of 31 MB, 5 pushes each, at a load of 130 | 0.83, 0.92 | 0.96, 1.03 | 3.45, 4.13 |

The aim was a second from the push. Gitea's own share, the difference of the last two columns, is that much or more by itself under this load. Ours is one
listing and one fetch from Gitea, six local runs of `git`, and the storing of the commit's files, which grows with the repository. A status
could be sent before that last step, but it would have no run behind it, and a crash could leave it pending for good. Nothing was measured on a quiet machine.
