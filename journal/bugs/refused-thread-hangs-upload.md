# refused-thread-hangs-upload

Status: open
Class: B
Group: 20
Summary: The system refuses a root new threads for 3 s, just as it uploads 350 KB to a bucket from a scratch file. Threads are then allowed again, but the upload never goes on or fails: the run stays `running` for good, and `status` says "waits for the disk".

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** hang
- **Takes:** a rare fault: a refused thread while a part of over 256 KiB is sent from a scratch file, as under `--memory 64MiB`
- **Promise:** A fault costs time, or ends the run by name
- **Showed:** 3 of 3, and 4 of 4 variants. 1 of 20 random runs with a bucket, in a root and an engine at once, still stuck after 100 s
- **0.4.0:** passed, in 1 try
- **Cause:** `crates/s3/src/exchange.rs:100` runs `block_on(hashing)` on a blocking thread, and that body reads with another `spawn_blocking` (`crates/sinks/src/remote/part.rs:126`). When a second thread is refused, tokio queues the read behind the thread that waits for it. No timeout covers this. gdb shows the only blocking thread parked
- **Fix to try:** Don't nest them: hash each block in a job of its own, or read the file directly on the hashing thread
- **Test.** `checks/open-bugs/tests/refused-thread-hangs-upload`.
