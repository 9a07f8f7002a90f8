# once-holder-jams-pool

Status: fixed

Found by a model, with the simulator (seed 811100078, with `--followers`).

**How it showed.** With a tiny spool, a run of linked items hung.

**Cause.** An earlier item was revived for its result, and needed a pool's only slot. A later item had that, for a `live`
command that had finished, and whose output waited for a reader that waited for the earlier item. A later item gives way in
such a case, but not one that may run only once.

**Fix.** If a full pool has stood still for a lease, and all its slots are held by later items that can't start again, the
earlier item shares one. Named pools did so already.

**Test.** `a_linked_item_that_is_revived_gets_a_slot_although_the_holder_may_not_run_again`, in
`crates/sim/tests/stories/jammed_pools.rs`.

**Cost.** If the holder was only waiting for a slow input or reader, its command and the earlier item's may then run at once.
