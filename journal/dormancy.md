# Dormant attempts

## The problem

A lost root or parent costs every command below it, although their machines are healthy. Four jobs of 40 steps, with the fault at
step 32, redid all 160 steps and took 84 s in place of 41.

This is built in `core`, `fleet` and the simulator. No real engine has a recorder yet, so real runs are as they were. The last part of
this page says what they must do.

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
   length, BLAKE3 digest and stamps of what each input has been fed. Past its budget it is erased, and the attempt is an ordinary one.
2. After some work the attempt gets a *token*. That climbs from owner to owner to the journal, and comes down only in a `Start`. So
   whoever can start that command again knows of every token that the root may honour.
3. An orphaned engine freezes the attempts that have tokens, drops its core, and waits as a *dormant runner*.
4. The next want for that subgraph names the runner. It waits for what is left of the old lease and half a lease more, within half of
   `--deadline`. Then it takes whichever engine comes first. A pool's item waits two leases at most for its runner's slot.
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

- Commands with `once`, `live`, `worker`, `duplicate`, `services`, `emit`, `shared` or `cache_folders` are killed as before, and so are
  the root's own. `may_lie_dormant` is the one place that decides, and an option to opt out belongs there.
- A command is started again if what it read is made anew, or comes from an `each` that has taken a new stamp.
- A `repeatable` command has no stamp, so its followers thaw although it has run again. Recovery doesn't take those back either.
- A reader that stayed alive is rolled back when its producer thaws, as for any new attempt.
- An understudy that has an engine is promoted as before, so a job whose own machine is cut off is usually started again.
- A pool whose items ask for different engines wakes no runner.
- A finished job whose engine its parent has released is lost with that parent.
- A fault between a spend and the journalling of the next token loses the attempt.
- A piece of log that the root had saved, but not confirmed, is logged again. Events show a thaw as a new attempt.
- Each recorded input is hashed once more. Speed not measured.

## The contract

`sim/src/world/runner.rs` and `orchestrator.rs` are a model of it.

### The driver and `engine/src/child.rs`

1. Make one `Recorder` for the process, with the id of its first engine, and call `Engine::with_recorder` on each core. Do neither on
   the root, or where a tree can't be surely frozen. Such an engine still spends tokens.
2. Give it every `Action::Command` and every event of the runner, in order. Carry out its actions in order after each call, and tick it
   at `poll_timeout`, with or without a core. Use the core's clock. The runner then sees only the recorder's numbers.
3. Hand a `RecorderAction::Input` only to the core that was there when it was made. Drop it if there is none.
4. Store each `Record` so that a later `Replay` finds it. Answer with `None` if it couldn't be written or fails its checksum. Clips need
   no sync. Bound those that wait for the disk, and count `bytes_max` against the scratch disk.
5. Keep `result_time` above the lease, `offer_after` at a few seconds, and `dormancy` within `DORMANCY_MAX`.
6. On an `Exit` that is `orphaned`, call `on_orphaned` and carry out its actions. Kill all other attempts and workers, and remove
   `shared` trees and the spool. Only when every attempt is frozen or gone, send the `last_word` and go to the orchestrator: the root takes
   either for proof that nothing runs. Drop the core, the keys and the network.
7. Kill everything and exit on any other `Exit`, when `has_tokens` is false without a core, and on a stop signal while dormant. An
   engine that has been told to leave doesn't lie dormant.
8. A new ticket may have another root, other keys and other settings. Start an ordinary core with its id. Its first `LeaseUntil` gives
   the guard a lease again, and thaws nothing.

### The runner and the guard

1. When the lease ends, freeze each attempt that has had `Protect` and no `Erase` since, and kill the others. If a freeze isn't confirmed
   by then, kill that tree too, and report `Lost`. The guard must do this without the engine.
2. `Freeze` does the same at once. It may come for an attempt that is frozen or finished, and `Protect`, `Thaw` and `Erase` for one that
   is finished.
3. Nothing of a frozen attempt runs or starts, not even its next step. Its pipes stay open and its folder stays. Events may still
   come: `Fed`, `Output`, `Log`, and `Finished` if it had exited. None may be dropped.
4. Only `Thaw` thaws. If the guard froze an attempt and the same core then renews its lease, kill it and report `Lost`.
5. `Stop` kills a frozen attempt as it is, with no grace. A frozen tree dies with its engine's process or its guard, as any other does.
6. `timeout` leaves out the time that it was frozen.
7. A new attempt may need a `same_path` slot or a port that a frozen one holds. It may kill that one, which is then `Lost`.

### The orchestrator and its client

The client panics on an `Order::Dormancy` today, and none is given until an engine offers a token.

1. A runner belongs to a run, across its roots and sessions, and is given to no other. A root that dies must leave its engines' processes
   and folders alone for a lease and `DORMANCY_MAX`. So the orchestrator must outlive it, and wait that long before it reaps.
2. A runner that falls dormant says so, with its id. Send no `Exited` for its engine, since the root would retire its tokens. Do send
   it if the process ends before its release.
3. `Spare` comes just before a `Release`, which then frees the request but doesn't end the process, even if it is `unused` or `silent`.
   End it if it isn't woken within a lease and `DORMANCY_MAX`.
4. `Wake` gives the runner a ticket for that engine, at once or when it falls dormant. Answer `Refused` if it is known to be gone.
   Silence is safe. A `Release` cancels it. It needs no free place, and is never queued.
5. A dormant runner keeps its place. End it for a request of any run that is `Wanted` or `Essential` and has no room, before anything
   is reclaimed. Not for one that is `Ahead`, which a resumed run makes for its own jobs, and not while a `Wake` names it.
6. `Discard` ends the process, and a session's `Close` ends all dormant runners of its run, and those that come later. Losing either
   costs only capacity: their tokens are spent.

### The journal

A `Commit` may have an empty record and no `acks`. It must still make earlier appends durable, and fail for a root that has been replaced.
