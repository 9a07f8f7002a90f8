# sh-wait-misses-trapped-kill

Status: fixed

- **Found by:** a model, testing the fix of sh-wait-fails-stopped-job.
- **How it showed:** A script stops its own job with `/bin/kill` or `command kill` in a `trap` or `eval`, or with a form such as
  `command -p kill`, `"/bin/kill"` or `env A=1 kill`. The `wait` that follows fails the step.
- **Cause:** `is_sender` knew no quotes, options or assignments, and plain text of a `trap` or `eval` wasn't scanned.
- **Fix:** It knows them, and such text is scanned if it may hold a sender. `xargs -a FILE -- kill` is noticed too.
- **Test:** `checks/cases/sh-wait-misses-trapped-kill`, and `a_signal_excuses_only_the_job_that_the_script_sent_it_to`.
- **Cost:** One more process for such a `trap` or `eval`.
