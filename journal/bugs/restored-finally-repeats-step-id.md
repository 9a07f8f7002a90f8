# restored-finally-repeats-step-id

Status: open
Class: C
Group: 7
Summary: After a restore, the commands of `finally` get the same `OFFSHOOT_STEP_ID` as in an earlier run of `finally`. A target that takes it as an idempotency key skips the clean-up, although `main` has made its resources again.

- **Found by** a model, 3 of 3 times.
- **Promise:** CMD-24: the ids differ "each time that `finally` runs".
- **Cause:** The path of `finally` has the root's engine number (`start_main` in `crates/core/src/coordinator/ending.rs`), and the id is a hash of that path (`crates/core/src/execution/step_ids.rs`). A restored state counts its roots on from the backup, so the number comes again.
- **A fix to try:** Mix a random number of the root's into the ids below `FINALLY_STEP`.
- **Test.** `checks/open-bugs/tests/restored-finally-repeats-step-id`, which is expected to fail.
