# refused-thread-aborts-agent

Status: fixed
Class: B
Group: 20

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** crash
- **Takes:** a rare fault: a refused thread when an agent has no blocking thread, as after 10 s idle
- **Promise:** A shortage is waited out, or named
- **Showed:** 2 of 2. An agent died in 43 of 441 random runs on hosts
- **0.4.0:** yes
- **Cause:** `crates/orchestrator/src/backend/process.rs:284`: `spawn_blocking` panics, and the hook aborts. `daemon.rs:116` keeps no blocking thread, as the engine's runtime does. The systemd unit would restart it. The same panic was seen once in a root's S3 runtime (`crates/state/src/remote/questions.rs:144`), and 25 times in starting processes (`crates/engine/src/process.rs:33`)
- **Fix.** Every runtime with threads is started by `offshoot_os::start_runtime`. It always has a thread for blocking jobs, so a refusal only queues one, and it asks again until the queue is empty. See [the design](../disk-clocks-threads.md).
- **Test.** `checks/cases/refused-thread-aborts-agent`.
