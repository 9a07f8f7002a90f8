# sh-kill-hides-other-jobs

Status: fixed

- **Found by** a model, testing the rules of `sh`.
- **How it showed.** A script stops a helper with `kill %1` or `kill $(cat server.pid)`, and then runs `wait`. The failures of all
  its other running jobs are ignored, so their short output is saved with exit 0.
- **Cause.** `kill` excused every job unless its target was a job's `$!`, whatever the signal. `wait` left `%` names to bash.
- **Fix.** Each target is traced to its job, through `jobs -l` and its ancestors. A request to end excuses any status, and
  another signal only death by it. `wait` resolves `%` names the same way.
- **Test.** `a_signal_excuses_only_the_job_that_the_script_sent_it_to`, in `crates/commands/src/script/tests.rs`.
- **Cost.** A few subshells for each `kill` in a script that waits. Not measured.
