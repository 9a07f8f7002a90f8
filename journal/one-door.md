# One door for roots, and a deadline for every wait

## The problem

Waiting without a root, and roots on hosts, had each brought waits with no bound and starts with no limit. The promise of a deadline
had also gained three exceptions: higher priorities, overloaded machines and pools that give way.

## The deadline

| Option | Verdict |
|---|---|
| An excused wait counts a tenth | Dropped on paper. It is a bound, but `--deadline 5m` would mean 50 minutes |
| Near its deadline, a low priority takes an engine from a higher one | Dropped on paper. A hundred bulk runs would strip an urgent one, which is [a bug that was fixed](bugs/bulk-takes-urgent-engines.md) |
| **Every wait counts** | Kept. It deletes the excuses from the protocol, the scheduler, the broker and the queue |

The price is that a low priority behind a long run needs a long `--deadline`. In the model, one behind 400 s of urgent work ends at
302 s with the default, and succeeds with 500 s.

A root's wait for a host has the same deadline, whether hosts are absent, full or refusing. Only the time in searches and refusals is added up, so an
outage of the database or the store doesn't use it. `finally` isn't moved to the replica when no host comes, since an operator may rely on no command running there.

Time in which nobody asks isn't a wait: the broker already left out its own pauses, and the queue now leaves out the service's outages.

## Runs that need a root only to end

Two bugs pull apart. Cancels passed `--concurrency` without limit, and deadlines waited for it without end.

| Option | Verdict |
|---|---|
| Only the front of the queue | Long runs then hold up a cancel or a deadline for hours |
| The service gives the verdict without a root | `finally` still needs one, and a run that was called but lacked a place would fail beside idle engines |
| **The front, and spare places of a quarter of the limit** | Kept. Free places are used first, so an idle service keeps to its limit |

Cancelled and due runs have spares apart, since a due run may get its engine after all and keep its place. None of this was measured at scale.

## A root that parks under another replica

The first try read the last root's notice at every take-over. The simulator's budget of requests for a lost machine refused that. A live
notice is read anyway for the root's address, so only its absence leads to the question. Roots of 0.5.0 post the same notice, which a new note would have missed.

## What is left

Starts are still not limited by the store's rate ([late-store-spurs-starts](bugs/late-store-spurs-starts.md)), and
[host-loss-overloads-survivors](bugs/host-loss-overloads-survivors.md) needs many machines to try.
