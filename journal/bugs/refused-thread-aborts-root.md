# refused-thread-aborts-root

Status: fixed
Class: B
Group: 20

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** crash, at the start only
- **Takes:** a rare fault, with `--events`
- **Promise:** Exit codes, and an ending in the events
- **Showed:** 3 of 3. 54 random runs
- **0.4.0:** yes
- **Cause:** `crates/cli/src/launch.rs:182`, reached from `reject` (line 325): `thread::spawn` panics while the refusal of a thread is being reported
- **Fix.** If that thread is refused, the work is done in place. A runtime waits 5 s for its first threads, and then fails by name.
- **Test.** `checks/cases/refused-thread-aborts-root`.
