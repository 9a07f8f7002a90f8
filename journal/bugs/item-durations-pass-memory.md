# item-durations-pass-memory

Status: open
Class: B
Group: 9
Summary: The root keeps a sample of each finished item of any `each` that has a command in it, for up to 32 steps of 20,000 items, and outside its budget. With steps in a row, and no cache that could use the samples, it takes about 100 MiB at --memory 64MiB. The items here skip their command only to save time. 0.4.0 stays under 45 MiB.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Memory: 101 MiB at `--memory 64MiB`
- **Takes:** Plain use, of about 400,000 items or more
- **Promise:** Promise 3
- **Showed:** 5 of 5
- **In 0.4.0:** No: 41 MiB
- **Cause:** `core/execution/durations.rs:76` keeps up to 640,000 samples, uncharged, even with no cache
- **Fix:** Charge them, and stop at a share of the budget
- **Test.** `checks/open-bugs/tests/item-durations-pass-memory`.
