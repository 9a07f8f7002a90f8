# reader-refused-idle-pool

Status: fixed
Class: B
Group: 18

- **Found by** a model, on real processes, in every run. It came with the fix of [pool-passes-slots](pool-passes-slots.md), and was never released.
- **How it showed.** In `feed() on cameras | use() on gpu`, with a `live` or endless unchecked `feed` and one slot in `gpu`, `use` never started. Its pool stood empty, and nothing warned.
- **Cause.** An early reader isn't given a pool's last slot. The rule that overrode that after a lease had come to need an endless holder in the reader's own pool.
- **Fix.** After a lease, a reader whose input may never end gets any free slot.
- **Test.** `the_reader_of_a_live_command_gets_the_only_slot_of_another_pool`, in `crates/sim/tests/stories/named_pools/slots.rs`.
