# wide-hits-exhaust-root

Status: fixed

- **Found by** a model.
- **How it showed.** In a wide `each`, every hit that waits for its turn keeps a thread, an open entry and a chunk on the
  root. The second run of a program passes --memory, or runs out of descriptors, where the first didn't.
- **Cause.** each look-up gets a thread at once (crates/cache/src/dispatcher.rs:100). A hit keeps that, its open entry
  and a chunk (cache/src/entry.rs:196-209) until its output has been read. Items that run commands wait for the pool, but
  hits wait for nothing.
- **Elsewhere.** `bucket-hits-memory`, where each hit holds 4 MiB, and `cached-logs-memory`. 3,000 misses took 73 MiB.
- **Fix.** A look-up takes its cost from the budget before it opens anything, oldest first. See [the design](../true-costs.md).
- **Tests.** `a_wide_each_of_hits_opens_few_entries_at_once`, `hits_of_the_oldest_work_never_wait_for_one_that_waits_for_them`.
