# retried-item-refuses-freed-slot

Status: fixed
Part: 2
Summary: If a pool stands still and its first item waits for a retry, a later item may give way to it for ever, on the one engine that the first avoids.

- **Found by** a model, in the simulator, in 1 of 300 seeds of one program: items with `retries: 1` on a pool of 3, windows of 29 bytes, and a reader that
  stops early.
- **How it showed.** Item 3 had failed on an engine and waited for a slot. Every 6 s item 6 was stopped on that very engine, and got its slot back.
- **Cause.** `preempt_pools` stopped the latest item wherever it ran, and `free_members` refused an engine in the waiting item's `failed_on`.
- **Fix.** Both ask `Pool::avoided_by`. If the waiting item lacks a slot, only items on engines that it would take give way.
- **Not needed:** letting it return to its engine when nothing elsewhere may start again. A `once` command has no `retries`, so only a named pool
  holds both kinds, and that shares a slot when it stands still.
- **Test.** `a_retried_item_is_given_a_slot_on_an_engine_where_it_has_not_failed`, a story, went round in circles without the fix. The story after it
  covers the named pool, and passed before too.
