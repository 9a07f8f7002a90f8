# graph-results-fill-memory

Status: fixed

- **Found by** a model.
- **How it showed.** The first item of an `each` with `after` is slow, and the results of 5 kB of the others wait for it.
- **Cause.** crates/core/src/execution/memory.rs:247. A result of over 4 KiB keeps its streams until it is joined, and
  new items still start.
- **Elsewhere.** none seen.
- **Fix.** While open items have half of what the other tables leave, only items near the head start. See [the design](../true-costs.md).
- **Tests.** `later_items_wait_while_results_for_a_slow_one_crowd_the_memory`, and the same for a slow reader.
