# pool-starts-early-item-last

Status: fixed

- **Found by** a model, with items that were sorted largest first.
- **How it showed.** The second item was queued behind the first while five engines were on their way, and 32 later items passed it.
- **Cause.** An item that had been sent ahead had left the pool's queue. It was asked back only once nothing else waited.
- **Fix.** See [the design](../start-order.md).
- **Test.** `few_items_pass_one_that_could_run`, in the simulator's stories.
