# background-job-yet-to-write

Status: fixed

- **Found by** a model.
- **How it showed.** A background loop that appended to a kept file was killed between two writes, and the short file was saved with exit 0.
- **Cause.** A job was known by the files that it had open at one moment.
- **Fix.** Every process in the session of a command that gives files is a job: it gets `--grace`, and then the step fails. Daemons leave
  the session, which the system does tell. Failing for those too would have refused every build that starts a compiler's server.
- **Test.** `leftovers::a_job_that_has_yet_to_write_after_the_grace_period_fails_the_command`, in `crates/commands/tests`.
- **Cost.** Such a command that leaves `server &` running now fails.
