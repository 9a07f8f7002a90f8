# parked-item-never-gets-its-place

Status: fixed

- **Found by** a model, with a written program in the simulator.
- **How it showed.** Each item of an `each` wrote an output, and ran a command `after` it. With little memory or a very small spool,
  3 seeds in 1,000 hung, one of them with no fault.
- **Cause.** The first item gave its place up while it waited for its sink's result. Later items took every place. They then waited
  for memory that only the oldest item may have, or for room in a spool that only the first could empty.
- **Fix.** Settled items get their places back in order, before their results come. While the first item waits for a place, the first
  that has one counts as the oldest. An extra place for the first item was rejected, since `width` is a promise.
- **Test.** `later_items_do_not_keep_a_parked_one_from_its_place`, in `crates/sim/tests/seeds.rs`.
