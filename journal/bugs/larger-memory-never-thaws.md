# larger-memory-never-thaws

Status: open
Class: C
Group: 11
Summary: A command has gone up to the second size of `memory: [48MiB, 1GiB]`, and is protected there. After its root is killed it isn't thawed: it starts again on the first size, passes that, and starts a fourth time.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: the largest command of a run loses all of its work, and starts twice more
- **Takes:** An ordinary fault (root or parent killed)
- **Promise:** DORM-1, DORM-2: it, its inputs and their attempts are the same, and "What isn't frozen" doesn't list it
- **Showed:** 4 of 4 (`engine` and `pool`)
- **0.4.0:** No: the list is new
- **Cause:** `core/src/execution/command/thawing.rs`, `begin_tape`, hashes `needs_around`, and `outgrowing.rs` keeps `sizes_passed` only in the owner's node, so the successor asks with the first size (by reading). A last retry inside a `try` isn't thawed either (`thaws.py`, `retry_try`), since `salvage` is in that hash
- **Fix to try:** Put the size in the token, and begin the hand-off at it
- **Test.** `checks/open-bugs/tests/larger-memory-never-thaws`.
