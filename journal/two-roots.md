# Two roots of one run

A run whose state is in object storage can be resumed while its root still lives. The fence already kept the earlier root
from acknowledging anything. It didn't keep it from doing harm.

| What went wrong | Cause | Now |
|---|---|---|
| The replaced root ran `finally("failed")`, and deleted what its successor was using | Being replaced was an ordinary fault of the journal | A watch outside the core stops the core where it stands. `finally` waits for a fresh answer from the store. |
| A root that was cut off from the store started commands for as long as that lasted | The check took silence for "still ours", and shared a thread with saves that could block for minutes | The watch has its own thread, asks four times in a lease, and stops the root after a lease without an answer. |
| A refused `resume` had already fenced the live root, so both ended | Options, secrets, files and addresses were checked after the fence | They are checked before it. A successor also waits for the earlier root's lock on a local output, and has its own folder in a shared `--scratch`. |
| A service that stood still as it started a root took the run back from its standby | The service looked for an heir, and the root fenced at any time after that | The root itself looks, between learning the newest number and putting its fence on the next. An heir is named before it fences, so its fence always comes last. |
| A replaced root failed with `can't sync` | A commit syncs local files before it meets the fence | Any failure is followed by a look for a fence, which then names the cause. The working copy of the state is no longer synced at all. |

The missing file of the two `can't sync` reports was never identified, so that row closes the kind and not a reproduction.

## Stop, or wait for the store?

A root that is out of touch could freeze, and carry on if the store came back with no fence. That keeps a run alive
through an outage of more than a lease, but its engines are lost either way, and a frozen core can't take a cancel or
keep `--timeout`. So it exits, and leaves the run interrupted: `resume` is the way to carry on, and the service does that
by itself once the store answers. The price is that an unsupervised run with its state in a store now ends after an
outage of one lease, where it used to last for half a minute.

That opened a new way to take a run back: the operator resumes it by hand during the outage, and the service resumes it
again afterwards. So each served root leaves the name of its turn beside the state, and a resume by hand makes itself that
turn's heir. Putting the keeper in the fence would have needed no extra object, but old fences have none, and a root that
dies before its fence leaves no trace of its turn.

The watch counts its three waits one by one. With one deadline, a root that was only paused would wake past it, and stop
for no reason.

## A late write

The test of the stalled root failed in 2 of 4 runs, with the standby taking nothing. SeaweedFS held a service's first
list of runs, which was empty, for longer than the client waits, and stored it after a later one. The service died in the
two seconds before its next writing, so its run was on no list. Each writing now has a higher number in its name, and
standbys read the highest.
