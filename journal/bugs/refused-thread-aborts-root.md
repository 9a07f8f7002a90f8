# refused-thread-aborts-root

Status: open
Class: B
Group: 20
Summary: When the system refuses threads, `offshoot run` says so and exits with 2. With `--events` it panics and aborts instead, since it starts a thread to write that ending. The events get none.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** crash, at the start only
- **Takes:** a rare fault, with `--events`
- **Promise:** Exit codes, and an ending in the events
- **Showed:** 3 of 3. 54 random runs
- **0.4.0:** yes
- **Cause:** `crates/cli/src/launch.rs:182`, reached from `reject` (line 325): `thread::spawn` panics while the refusal of a thread is being reported
- **Fix to try:** `Builder::spawn`, and write in place if that is refused
- **Test.** `checks/open-bugs/tests/refused-thread-aborts-root`.
