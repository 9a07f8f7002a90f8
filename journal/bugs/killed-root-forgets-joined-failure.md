# killed-root-forgets-joined-failure

Status: fixed

- **Found by** a model, testing the fix of [killed-root-forgets-failed-steps](killed-root-forgets-failed-steps.md).
- **How it showed.** A shard with a long log fails under `keep_going`, while that log waits to be joined behind an earlier
  shard's. If the served run's root is then killed, the shard runs again, so a flaky test can let the run succeed.
- **Cause.** The failure was journalled, but the command ran again as soon as a reader asked for the output before it.
- **Fix.** Such a command ends again with the same failure and no output. Nothing of that output would have been saved.
- **Test.** `a_failure_under_keep_going_stands_although_the_output_before_it_is_needed_again`
  (crates/sim/tests/stories/resuming.rs).
- **Cost.** None known.
