# killed-root-forgets-failed-steps

Status: fixed

- **Found by:** a model.
- **How it showed:** If a served run's root is killed after a step has failed under `keep_going`, the service's own resume runs
  that step again, so a flaky test can let the run succeed.
- **Cause.** Each root dropped the failures that it found in the journal, and a service resumed as a user would.
- **Fix.** A service tells each root which request it serves, and the journal keeps that. Failures are dropped only when it
  changes, or on a `resume` by hand. A failure goes to the journal at once. One that hadn't been saved yet counts as a lost
  attempt, as a success does.
- **Test.** `a_failure_under_keep_going_stands_for_the_next_root_of_the_same_request` (crates/sim/tests/stories/resuming.rs).
- **Cost.** A new kind of entry in the journal. Runs that an earlier release accepted go without it, since a root of that
  release may get them.
