# caught-step-job-turns-green

Status: fixed
Class: A
Group: 5

- **Found by** a model, as what the fix of [`failed-tests-job-turns-green`](failed-tests-job-turns-green.md) left.
- **How it showed.** `let tests = try { ... fail("...") }`, with a `fail` outside if it isn't `ok`, gave a red run and a green `tests`.
- **Cause.** The root heard of a failed command, but of no other caught failure. So no event told.
- **Fix.** A step that ends cut short by a caught failure, or that lists a `try`'s failures, tells the root, once for each job and engine. The word climbs
  the tree of engines, so `failure_caught` comes before `job_finished`. Such a job is only as good as its run.
- **Cost.** The mark stays if the attempt that caught the failure is taken back. That job is then red if its run fails.
- **Tests.** The story `word_of_a_caught_failure_comes_before_its_job_is_over`, and `no_job_is_green_for_a_caught_failure_that_is_no_commands`.
