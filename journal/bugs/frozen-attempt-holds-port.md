# frozen-attempt-holds-port

Status: fixed

- **Found by** a model.
- **How it showed.** A root is killed while the list for an `each` is still being printed. After `resume` an item starts
  afresh before its frozen attempt is gone, finds its lock taken, and fails the run.
- **Cause.** A fresh start waited for its token to be spent, but not for the old attempt's end.
- **Fix.** On a woken engine, no attempt counts as ready while a frozen one that was given up is still there.
- **Test.** `an_attempt_is_ready_only_once_the_frozen_one_that_it_replaces_is_gone` (crates/core/src/recorder/mod.rs).
- **Cost.** That wait.
