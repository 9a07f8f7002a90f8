# Dormant attempts

## The problem

A lost root or parent costs every command below it, although their machines are healthy. Four jobs of 40 steps, with the fault at
step 32, redid all 160 steps and took 84 s in place of 41.

It was built in the simulator first, and then on real processes. [The manual](../docs/dormancy.md) has what users see.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| A successor adopts the live engines | A child's lease always ends before its parent is replaced. Credit, loans, lanes and claims would need a second kind of recovery |
| Match an attempt by its command and digests | Two attempts can give equal bytes and leave the world different. A test would carry on after its migration had run again |
| Tokens go straight to the root, and each start asks it | A round trip for every command, where few have an earlier attempt |
| Tokens as updates of the checkpoint store | That forgets items from the bottom up. A parent could then start a command whose token the root still honours |
| The runner compares and replays | It would be written twice, and the simulator would test the copy |
| **Tokens in a table of their own, and a recorder between core and runner** | Kept |

## The design

1. The `Recorder` has no I/O, and outlives the core. Its *tape* of an attempt has the output, in *clips* that the driver stores, and the
   length, digest and stamps of what each input has been fed. Past its budget it is erased, and the attempt is an ordinary one.
2. After some work the attempt gets a *token*. That climbs from owner to owner to the journal, and comes down only in a `Start`. So
   whoever can start that command again knows of every token that the root may honour.
3. An orphaned engine freezes the attempts that have tokens, drops its core, and waits as a *dormant runner*.
4. The next want for that subgraph names the runner. It waits for what is left of the old lease and half a lease more, within half of
   `--deadline`. Then it takes whichever engine comes first. A pool's item waits two leases at most for its runner's slot.
   A command that may not start again is [awaited for as long as it can lie dormant](bugs/protected-once-not-awaited.md).
5. The new core spawns the command as `held`, and feeds it from offset 0. The recorder drops what the process has had. Any difference
   kills the attempt as `Lost`.
6. When the command could start, the root commits its token as spent. That comes before a fresh start too. Only the first to spend it
   may thaw. The attempt keeps its stamp and provenance, its clips are replayed, and it gets a new token.

A result is kept for a while after the core has it, since the parent may be dead already. It thaws like any other attempt. No failure is kept.

The root spends all tokens when `main` ends, before `finally`, and when its state is a copy. It commits those that were withdrawn once a
beat, and only then do the engines forget them. When a parent is moved, engines below it that have tokens are orphaned, and not stopped.

## What the simulator showed

`--dormancy` gives machines recorders, lets commands take longer, and adds up to four *ambushes* to each storm. The first strikes after
an offer, and the others after a freeze, a wake, a match, a thaw or a restart. With random faults alone, 2,000 seeds had 13 thaws. With
ambushes they had 83.

| Campaign | Seeds | Thawed | Gave a result | Failed |
|---|---:|---:|---:|---|
| Random programs, with every feature and fault | 8,000 | 435 | 171 | 1, fixed below |
| The same after that fix, with new seeds | 5,000 | 299 | 131 | 0 |
| Smaller ones, with followers | 8,000 | 227 | 106 | 0 |
| Smaller ones, with few places and losses of engines | 4,000 | 138 | 51 | 0 |
| A written program: a pipeline, a follower, a retry and a pool below a parent | 5,500 | 6,090 | 1,544 | 0 |
| Another, with named pools and one of mixed engines | 2,000 | 502 | 384 | 13, from [an older bug](bugs/mixed-pool-keeps-last-place.md), and now 0 |

Without `--dormancy`, 3,000 seeds had the same verdicts and tallies as before, down to the number of steps.

Four jobs of 40 s ran below a middle parent: on an engine each, in a pool of four, and in a pool of two with two slots. Each had 12
orders of events.

| Fault | Jobs saved, after 10 s | After 34 s, so that they finish as orphans |
|---|---|---|
| The root is killed, or loses power | 144 of 144 | 144 of 144 |
| The root is cut off for 12 s | 144 of 144 | 144 of 144 |
| The root is paused for 12 s | 144 of 144 | Not all: see the limits |
| The parent is killed, vanishes or is drained | 144 of 144 | 144 of 144 |

| Planted bug | Caught as |
|---|---|
| `unfrozen-orphans` | A command ran without a lease |
| `unspent-tokens` | A thaw after a later start, and one after a cancel |
| `restart-under-tape` | Wrong bytes |
| `ignored-stamps` | A test that never passed after the migration that counts. A program whose migration was settled missed it in 1,000 seeds |

The core was also changed in seven ways, each for 600 seeds of the first written program:

| Change | Seeds that failed |
|---|---:|
| A fresh start spends no token | 6 |
| A spend is answered before it is durable | 1 |
| The run's end spends nothing | 27 |
| Inputs that differ count as the same | 42 |
| A spend goes straight to the root, and may overtake its token | 0. A story that aims at that moment catches it |
| A command thaws although its token had been spent | 0 |
| A token leaves an understudy in place | 0 |

The last two rest on reasoning alone. A runner with no token is not woken, and an engine that is heard again loses its understudy anyway.

What went wrong on the way:

| Fault | Cause | Fix |
|---|---|---|
| One attempt was thawed 2,635 times, and the run ended as `no_engine` | An engine that was given back was woken into the same place. No checker minded: only the tally looked odd | Giving back retires its tokens, and a checker counts thaws |
| A named pool of one started engines for ever, in one seed of 8,000 | An earlier user's request displaced that for the runner, which then displaced the engine that came | An item asks for its runner once |
| Two jobs of four started again after their parent was killed | The wait was half a lease, on the guess that orphans hear the root's `Shutdown`. That may be dropped | The wait covers the rest of the orphan's lease |
| Jobs stood ready for 10 s after a pause of the root | The root still waited out their old leases | A woken runner shows that its old engine is gone |
| The root panicked | A woken engine was assigned on arrival, and lost before that was carried out | It is bound in the broker's plan, like any other |

## Limits

- Commands with `duplicate`, `services`, `emit`, `shared`, `same_path` or `cache_folders` are killed as before, and so are the root's own.
  `may_lie_dormant` is the one place that decides.
- A command is started again if what it read is made anew. [Results and seams](results-that-outlive.md) came later.
- A `repeatable` command has no stamp, so its followers thaw although it has run again. Recovery doesn't take those back either.
- A reader that stayed alive is rolled back when its producer thaws, as for any new attempt.
- An understudy that has an engine is promoted as before, so a job whose own machine is cut off is usually started again.
- [Later](frozen-once.md): mixed pools wake their runners, an attempt keeps its token when it thaws, and a `once` command's failure is kept.
- A piece of log that the root had saved, but not confirmed, is logged again. Events show a thaw as a new attempt.
- Only the end of a log is kept [for a root that lacks it](bugs/thawed-log-has-gap.md). A larger gap is marked.
- A fresh start doesn't wait until the frozen attempt that it replaces is gone, so it may find a port taken.
- Only a program with a `once` or `live` command checks whether its state is a copy. Another's copy may thaw an attempt that the original
  has superseded, if the order to end it was lost.
- A woken process keeps the grace, locale and tape limits of its first ticket.
- Under cgroup v1, a frozen tree whose guard and sweeper are both killed stays until the next run or host there sweeps its groups.

## `once`, `live` and `worker`

- A `once` command that has matched spends its token with its claim, in one message. With two, another command's claim could come between
  them, find it cut off, and end the run. For the same reason a new claim waits while a command that was cut off still has a token.
- A `live` command's new core begins at what is acknowledged, so its tape is wound to there, and trimmed up to there as it runs.
- A worker has the cgroup of the attempt that started it, so the attempt that asks it has that one protected.

A written program with `once` and `live` commands below a parent thawed 638 in 1,500 seeds, and none failed. Nor did 2,000 seeds of random programs.

## On real processes

### The guard

A *protected* attempt is frozen while the lease is over or nearly so. One that is *held*, as all are once the engine is an orphan, stays frozen
until the engine thaws it.

| Question | Chosen | The other way |
|---|---|---|
| When to freeze | With an eighth of the lease left, and at most 1 s. What isn't confirmed by the end is killed | At the end itself nothing could be confirmed in time |
| The same core renews after a freeze | It thaws. A core checks its own expiry first, so its parent can't have given it up | The first plan killed it, which an early freeze would have made common |
| A process has left the cgroup | The tree is compared with the group once it is frozen, and killed if they differ | |
| `same_path` | Not frozen | A new attempt would have had to find and kill the holder of its slot |

Version 1 delivers no signal to a frozen process, not even SIGKILL. So each kill of a group is followed by a thaw, and that hierarchy is removed first.

### The engine

The runner, the recorder and a mailbox for the runner's events outlast each core. Everything else is made anew from the next ticket.
The process lies dormant only once the old core's jobs have ended, since nothing else could stop a blocked treatment.

- The simulator's recorder hashed each input with BLAKE3, under the core's lock. A stream's position already has a CRC-64 of all before it,
  on which the rest of recovery relies. The recorder takes that, and goes over no byte.
- Clips stay in memory until an engine has a 32nd of its stream buffer, so short commands touch no file. A fast stream passes its
  allowance of 2 MiB and stops being taped. The disk's backlog delays the command's next read.

### The orchestrator

A runner keeps the place, and the name at the back end, of the engine that it last was. Waking it moves that record to the new engine, with the
translation that warm engines use.

- Its ticket has a *badge*, signed for one run, runner and machine. The warm desk's secret ends with its process, which would have ended
  dormancy for every engine at a restart. So the badge's comes from the tokens and the key. A local orchestrator has no TLS, and another program could
  take its port once the root is dead. So the posting must bring a countersign that the engine never sends.
- A root that has lost its store, or has been replaced, hangs up without `close`.
- A request doesn't end a runner while its own run is about to free a place. Otherwise a parent's successor would kill the child that it
  is about to wake.

### Figures

200 runs of four commands each on 32 cores, with one fault after 25 s, once each. They need 20,572 command-seconds.

| Fault | Command-seconds redone | Seconds added, 99th percentile | Most |
|---|---:|---:|---:|
| Every root is killed | 26 | 2.1 | 33.3 |
| Every middle engine is killed | 0 | 2.3 | 2.4 |
| The store pauses for 10 s | 0 | 5.9 | 5.9 |
| A replica's machine dies with its roots | 0 | 6.6 | 6.6 |

Taping added 1 to 4% to the CPU time of short commands and fast streams, which is within the spread of three runs.

### What went wrong

| Fault | Found by | Fix |
|---|---|---|
| A drain reported the children as `engine_lost` | `no_false_death` in the history check, in 5 runs of 60 | They are reported as finished, as after any move |
| A root resumed from a copy of a live run's state would have ended that run's engines | Reasoning | A later root ends an earlier one's engines only once they are dormant |
| A pause of the store for 10 s added up to 19.6 s to one of 60 runs | The load test | A thaw waited out the earlier root's lease, as a start does. It needn't: an unspent token shows that no later attempt exists |
| Under version 1, three freezes of ten weren't confirmed on a busy machine | Repeating the tests | It is told to freeze again at each look |
| One command of 400 was redone after its root was killed | The load test | Cause not confirmed. A tiny extension just before the lease's end thawed a command too late to freeze it again, so the lead no longer shrinks |
| A root whose store is silent would release a finished job's engine, and then lose the result | Reasoning, after one job of 24 was redone in a pause of the store | An engine with tokens is released only after a commit |
