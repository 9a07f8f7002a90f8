# rollback-cuts-item

Status: fixed

Found by a model, with the simulator (seed 800048563 at size 6).

**How it showed.** An engine panicked with "mid > len", after an `each` had started again on another engine.

**Cause.** A producer told its reader to go back to the end of an item of the new attempt. In the old attempt's data, which the
reader had kept, that offset was inside an item. It was cut there, and a step read the half.

**Fix.** A stream of items has no position inside an item, so the reader keeps nothing then.

**Test.** `a_stream_of_items_is_not_rolled_back_into_the_middle_of_one`, in
`crates/sim/tests/stories/discarded.rs`.

**Cost.** None.
