# Slots, drains and notices go by facts

## The problem

A pool, a drain and a notice each went by what a step *could* do. An unchecked command could be a server, so its follower started beside it. A subgraph could hold a
`once` command or a hand-off, so it never left a drained pool's engine, and got no SIGTERM at the end of a notice.

## Moves

A hand-off on an engine of its own already asked the root, by a *freeze*, whether a `once` command was running. Now a move may have no engine, and then ends in the
pool's queue or in a new request. Pools' drains and notices both use it.

A pool's engine may outlive the item that has left it. Its claim could then reach the root after the freeze had ended, and the successor's would be refused. So the owner tells
the root which path has *deserted* which engine, and the root ignores such claims. Ending the freeze only on the engine's word that it has stopped was rejected: claims go
straight to the root, and that word goes through the owner.

A parent whose time is out, and which runs no command itself, still waits for its successor. Leaving sooner would only freeze its children sooner.

**Wrong at first.** The pool let the new engine go while the item waited for the root, since nothing was in its queue. It would have asked for another, for as long as a `once` command ran.

## Slots

| Option | Verdict |
|---|---|
| Never share, and fail by name at the deadline | Not built. An unchecked test of an hour would fail the run. So would `a on one \| b on one` with more output than the spool holds, which the manual allowed |
| Share behind an unchecked command unless its reader reads to the end | Not built. `head` and `cat` look the same |
| Freeze the holder meanwhile | Not built. It would keep its port or its GPU's memory |
| **Share only if nothing works, or the program says that every holder is endless** | Chosen. Behind an unchecked command a step waits, and the run says once who waits for whom |
| Let that wait last for good | Built at first. [It hung programs](bugs/slot-wait-never-ends.md) that 0.5.0 finished |
| **End that wait at the deadline, by sharing, and say so** | Chosen. Failing there would end a pool full of long unchecked tests whose output a later step parses |

That is narrower than the rule that a pool never passes its slots, and [jammed-pool-shares-a-slot](bugs/jammed-pool-shares-a-slot.md) stays open. A pool also still
[stops a later item](bugs/giving-way-restarts-command.md) to end a jam.
