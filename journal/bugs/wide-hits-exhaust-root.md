# wide-hits-exhaust-root

Status: open
Part: 2
Summary: In a wide `each`, every hit that waits for its turn keeps a thread, an open entry and a chunk on the root. The second run of a program passes --memory, or runs out of descriptors, where the first didn't.

- **Found by** a model.
- **How it showed.** In a wide `each`, every hit that waits for its turn keeps a thread, an open entry and a chunk on the
  root. The second run of a program passes --memory, or runs out of descriptors, where the first didn't.
- **Likely cause.** each look-up gets a thread at once (crates/cache/src/dispatcher.rs:100). A hit keeps that, its open entry
  and a chunk (cache/src/entry.rs:196-209) until its output has been read. Items that run commands wait for the pool, but
  hits wait for nothing.
- **Elsewhere.** `bucket-hits-memory`, where each hit holds 4 MiB, and `cached-logs-memory`. 3,000 misses took 73 MiB.
- **Tried.** Nothing yet.
- **A fix to try.** limit how many requests are at work, older items first, and count them in the budget.
- **Test.** `checks/open-bugs/tests/wide-hits-exhaust-root`, which is expected to fail.
