# endless-holder-never-fails

Status: fixed

- **Found by** a model, before the change that caused it was released.
- **How it showed.** `sh('''setsid yes &''') | sha256()` never ended. Its pipe was full, so its grace always started again.
- **Fix.** That stops once what is left has had a grace's worth of processor time. Behind a slow reader it can still take minutes.
- **Test.** `a_process_that_prints_without_end_after_the_exit_fails_the_step`.
