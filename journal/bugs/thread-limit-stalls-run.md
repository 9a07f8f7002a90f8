# thread-limit-stalls-run

Status: fixed
Class: B
Group: 20

- **Found by** a model, on 0.5.0.
- **How it showed.** A run stood still once after the system had refused it threads, and not in 222 more runs.
- **Fix.** It never repeated, so this is by reading. A blocking job that was refused a thread stayed queued behind a long one, since nothing asked again. A runtime now does.
- **Test.** `a_job_that_was_refused_a_thread_gets_one_later`, in `crates/os`.
