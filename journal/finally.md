# When `finally` starts

`finally` used to start in the same step in which `main` ended. Every fault that followed came from that.

| What went wrong | Cause |
|---|---|
| It deleted a cluster that a command then finished creating | The commands of `main` were still in their `--grace` |
| It never ran when two subgraphs failed together | The second failure was still in the queue, and was charged to it |
| It was told `succeeded`, and the run then failed | `stdout` was written out, and outputs were checked, only after it |
| It ran on a root that had been replaced | Nothing asked |

There is now a stage between the two. It waits for the root's stopped commands, and for word from every engine that was
let go, or for that engine's lease. It then sends one order through the journal's queue, so that every earlier answer has
come back before it, and the driver answers once the outputs are out and the run is still its own. A failure in that stage
can spoil a success, and is otherwise dropped. After it, a failed journal or log no longer stops `finally`: nothing that
it records is of use to a later root.

Commands that the program itself had stopped, such as the siblings of a failure in a `try`, were killed and forgotten. They
are now stopped and heard from, like the rest. Waiting a whole `--grace` after any such kill needs no tracking, but costs
most runs five seconds for a command that died at once.

## A killed root

The guard could start `finally` when its root dies. That would be wrong: the usual next step is `resume`, which needs what
`main` made. So giving up is a decision, made by `offshoot cancel` or by the service, and it starts a root that runs only
`finally`, after one lease.

## Cancels

A second Ctrl-C has to end a `finally` that hangs. But `timeout` sends one signal twice, a closing terminal may send two,
and a restarted service repeats its cancel. So signals within a second are one, and a hang-up or a service's cancel is a
request that can't stop `finally`. The service used to kill a cancelled root after 60 s. It could have added up the run's
limits instead, but a root that answers already keeps to them, so only a silent one is killed.
