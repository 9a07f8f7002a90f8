# A lease's margin at any depth

## The problem

No lease might outlast the one above it, so each renewal travelled down from the root, one engine at a time. Whatever held a message
up at one level was taken from every lease below. Two things held them up:

- **Data.** Only the root had a thread for leases. Elsewhere an ask or a grant waited for the core's lock, and for the two workers
  that carry streams. So did the word to the guard.
- **Stopped processes.** With `--lease 2s`, stops of 0.3 s lost no engine at one level, and lost some of 8 levels in every run.

## A thread that waits for no data

`Leases` is one state machine for an engine's own lease and those that it grants. The core and the thread `leases` share it, under a
lock that is held only for its arithmetic. The thread takes the urgent copy of each message, dials that pipe, asks when the core is a
32nd of a lease late, and writes to the guard. The core gets the other copy later, and finds it to be no news.

A core that hangs would then keep its work for ever. So nothing asks for one that hasn't asked for itself in three leases, and 30 s at
least. That is the time after which engines already gave up a deaf root.

## Four messages, whatever the depth

The promise is about every link above an engine, so word of each must reach it. But that word needn't pass the levels between.

| Way | Verdict |
|---|---|
| Each parent grants a whole lease | Not built. A subtree of depth `d` would take `d` leases to stop. |
| The root alone grants, and parents report whom they have heard | Not built. With a cut from parent to child only, the parent goes on hearing the child for a lease, so those below would get two. |
| The root takes a report of "this much is left" as of its arrival | Not built. A report that was held up would stretch every lease below by its delay. |
| Engines vouch to the root, on its clock, and it alone grants | Not built. The root would renew every member of every nested pool, and a deep engine would be lost after one lease without the root, where it had three. |
| The same, beside the parents' grants, and only from depth 3 | Built. No lease is shorter than it was, and flat trees send nothing new. |

An engine's **contact** ends a lease after it sent the latest ask that its parent has answered. One that has children, or is deep,
**vouches** for it to the root whenever it gets longer. The root answers a deep engine up to the earliest contact above it, and again
whenever that has gained a 16th of a lease. So the longest way is ask, grant, vouch, grant. The levels work side by side, and the
slowest counts, where their sum did.

## Why it is safe

**Claim.** No lease that is granted to an engine after its adoption outlasts the contact of that engine, or of any above it.

1. *From its parent.* The grant is at most a lease from the ask, which is the engine's contact. It ends by the parent's own lease, and
   the claim holds for that by induction.
2. *From the root.* The engine itself cuts it to its own contact. The root cuts it to what each engine above has vouched for, and to
   nothing while one has yet to vouch or has been removed.
3. *A vouch is never too late.* Each grant of the root's says when it was made, on its clock. It arrives after that, so
   `made + (contact - arrived)` is no later than the contact's true end. It is a time and not a length, so a delay adds nothing.
4. *Nor is the root's grant.* It counts from when its receiver asked, and the root measures from the latest time at which that can have been.

Steps 3 and 4 each use the quickest message of the last lease, so the clocks' rates matter over three leases, where it was two.

**A cut-off engine stops within a lease.** Say that nothing passes from a parent to its child after time `t`, or nothing the other
way. Every ask that is answered was sent before `t`, so the child's contact ends by `t + lease`. By the claim, so do all leases below.

**Its work is redone only after that.** A parent gives up a lease after it last heard an ask. That is no sooner than the child's
contact ends. When the root lets an engine go for another reason, it first removes it from the tree, and waits a lease from then, or
from the parent's word that it has stopped answering. A successor of the root waits a lease, and every grant of the root's ends within
one of the last time that the run was known to be its own. None of these waits has changed.

One exception is as it was: a new engine keeps the lease that it had from the root before its adoption, so the root waits that out too.

The root never answers the vouch of its own child. That child would take the answer for its parent's, though no ask had put off its expiry.

## Measurements

An idle chain had `--lease 2s`. For 6 s each engine but the root kept being stopped for half to one and a half times the mean, with 20 ms
between. The machine was busy, at a load of 65 to 100. These are the runs of 4 that lost an engine, with a release build of 0.4.0 and
a debug build of this:

| Depth | Mean stop | 0.4.0 | Now |
|---|---|---|---|
| 1 | 0.5 s | 0 | 0 |
| 8 | 0.2 s | 0 | 0 |
| 8 | 0.3 s | 2 | 0 |
| 8 | 0.4 s | 4 | 0 |
| 8 | 0.5 s | 4 | 4 |
| 32 | 0.1 s | 4 | 0 |
| 32 | 0.3 s | 4 | 0 |
| 32 | 0.4 s | 4 | 4 |

So the margin isn't that of one level, where only one stopped process is on the way. Four stops can be, and the worst of more levels is
nearer to that bound. On a busy machine some 20 ms also pass without the engine getting to run, which joins two stops.

The thread alone wasn't measured with these stops. With it, 16 levels still lost 9 engines to stops of 0.5 s and a lease of 4 s.

## The simulator

It had only whole freezes. With `--stalls`, renewals have an urgent copy that overtakes, and a freeze may hold up only a core, or be
many short stops of every engine. Before the change, stops of 0.15 to 0.45 s lost 2 engines of 8 levels in the first telling, and
stops of up to 0.3 s that included the root lost 61 of 24 levels. Now none is lost. The checker of leases knows the second way, from the
flow of messages alone.

Eight faults were planted in the new code, one at a time. Six broke the checker in the deep tree's seeds: no cut to the engine's own contact,
a contact that counts from the grant's arrival, a limit from the parent alone, none on the way down, a vouch taken as of its arrival,
and a root's clock read 30 ms late. Answering the vouch of the root's child went round in circles. Ignoring a successor of the root is
caught only by a unit test, since the simulator has no two roots at once.

## What a starved machine still does

The busy tree was pinned to 4 cores beside 8 spinners. When those cores were its own, the least that any engine had left at a renewal
was 1.38 s of 2, in one run. When it shared them with a machine at a load of 130 to 155, all 8 runs lost engines. The lease threads
were then runnable and not running for about half of the time, and for up to 1.2 s at a stretch.

- **A short time slice for that thread** (`sched_setattr`, 0.1 ms) changed nothing that one run could show, and wasn't kept.
- **It waited for a lock in 2 to 4% of the samples,** once for 1.9 s. The likely one is the peer's session in `link`, held by a bulk
  thread that had lost its processor. A session of its own for the urgent pipe would end that, and not the waits for a processor.
- An urgent pipe that is relayed is copied by the root's ordinary workers.

So the two tests of the busy tree plant their load, and run when no others do.

## Cost

One more thread in each engine. An engine with children sends the root 8 vouches a lease. A deep one asks 8 times where it asked 4,
vouches as often, and gets 8 to 24 grants from the root. No speed was measured.

## Tried independently

A chain of six levels ran on six hosts, each a network namespace, with `--lease 4s`. A command at each level noted the time every 0.1 s or
0.02 s. The build was b68a742c, and the load 60 to 160. In all 28 runs the output was right, and no work was redone before every command
that was cut off had stopped.

| Fault | Runs | The latest stop |
|---|---|---|
| A cut between a parent and its child at depth 2 to 6, either way or both, while both still reach the root | 12 | 3.94 s |
| An engine at depth 1 to 5 is killed or stopped. In three runs, one below it is also cut off or stopped | 8 | 3.67 s |
| The root is killed, or is taken over while it runs, is stopped, or is about to wake | 8 | 3.93 s |

A cut alone lost nothing in three more runs, since engines are then joined through the root. So for the 12, the two hosts were also kept from
making new connections to it. With a freezer, a command may be thawed 0.6 s after it was frozen. A first judge, which looked for a gap of 1 s,
took that for no stop in four runs, so those faults were repeated with the finer notes.

The busy tree's program, unpinned, lost no engine in 3 runs beside a load of 150 to 200. Nor did it on 0.4.0, at 110 to 205.
