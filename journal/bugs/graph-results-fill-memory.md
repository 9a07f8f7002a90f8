# graph-results-fill-memory

Status: open
Part: 2
Summary: The first item of an `each` with `after` is slow, and the results of 5 kB of the others wait for it.

- **Found by** a model.
- **How it showed.** The first item of an `each` with `after` is slow, and the results of 5 kB of the others wait for it.
- **Likely cause.** crates/core/src/execution/memory.rs:247. A result of over 4 KiB keeps its streams until it is joined, and
  new items still start.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** start no later item while waiting results have half of the budget, since the first can finish without
  them.
- **Test.** `checks/open-bugs/tests/graph-results-fill-memory`, which is expected to fail.
