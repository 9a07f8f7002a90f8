# giving-way-restarts-command

Status: open
Class: C
Group: 18
Summary: With no fault, a command on a pool is stopped and started again if its item waits over a lease, and 5 s at least, while an earlier one wants the slot.

Found by a model, with the simulator (seeds 710052914, and 811054280 with the cache and `--reuse`).

**How it shows.** With no fault, a command on a pool is stopped and started again. The run's output is right. `once` and
`live` commands are spared.

**Cause.** Its item holds the pool's last slot, and waits over a lease for its input or its reader, while an earlier item wants
the slot. The pool can't tell that from a deadlock, so the later item gives way.

**A second way.** Later items of an `each` also [give way to a parked one](parked-item-behind-full-spool.md) when the spool is
full. They do so at once, even if one of them would have ended and freed a place. A model saw this on real processes, with `width: 2`,
`--spool 16MiB`, 33 MB from the second item and a third that slept: both started twice, where they had started once before that fix.

**Tried.** The earlier item was let share the slot instead, as in [once-holder-jams-pool](once-holder-jams-pool.md). On real processes
nothing started twice then. But when the slow input came, both commands worked at once in a pool of one slot, so it was undone. A fix
must know that the wait doesn't depend on the earlier item, and commands may wait for one another outside the graph.

**Test.** `open_bug_a_command_that_gives_way_starts_twice_without_a_fault`, in `crates/sim/tests/stories/jammed_pools.rs`, is
expected to panic. The same program shows it on real processes, with `--lease 2s`.

[Giving way between items](../giving-way-between-items.md) doesn't touch it. That is between runs, and this is between the items of one pool.

**Thought through since.** Sparing the holder while a command upstream of it works would mend the test. But that command may poll for what the earlier
item makes, which a run with `width: 1` allows, and the run would then hang where it now only redoes a command. What would do is to freeze the
holder's command while the earlier item has its slot. Only the end of a lease freezes commands today.
