# waiting-packer-holds-slot

Status: fixed

- **Found by** a model, with encodes and their packers on one named pool.
- **How it showed.** Three packers took three of four slots at their first file, and idled there while 20 encodes queued.
- **Cause.** Between the end of one item and the start of the next, nothing told the pool that the `each` wanted the slot.
- **Fix.** An `each` claims `width` slots until its last item has started. See [the design](../start-order.md).
- **Test.** `readers_take_no_slot_between_two_items_that_they_wait_for`, in the simulator's stories.
