# refused-thread-hangs-upload

Status: fixed
Class: B
Group: 20

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** hang
- **Takes:** a rare fault: a refused thread while a part of over 256 KiB is sent from a scratch file, as under `--memory 64MiB`
- **Promise:** A fault costs time, or ends the run by name
- **Showed:** 3 of 3, and 4 of 4 variants. 1 of 20 random runs with a bucket, in a root and an engine at once, still stuck after 100 s
- **0.4.0:** passed, in 1 try
- **Cause:** `crates/s3/src/exchange.rs:100` runs `block_on(hashing)` on a blocking thread, and that body reads with another `spawn_blocking` (`crates/sinks/src/remote/part.rs:126`). When a second thread is refused, tokio queues the read behind the thread that waits for it. No timeout covers this. gdb shows the only blocking thread parked
- **Fix.** The hash is a job for each batch of blocks, so it waits for no other job. A runtime also asks again for each thread that it was refused.
- **Test.** `checks/cases/refused-thread-hangs-upload`.
