# thread-writer-cut-silently

Status: fixed

- **Found by** a model.
- **How it showed.** A background job whose first thread has ended is taken for dead, and killed at once. Its half-written file is
  kept, and the run succeeds.
- **Cause.** A process whose first thread has ended shows as a zombie.
- **Fix.** A process lives while any thread does, and its files are read under that thread.
- **Test.** `a_job_lives_while_any_of_its_threads_does`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
