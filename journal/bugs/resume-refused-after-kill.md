# resume-refused-after-kill

Status: fixed

- **Found by:** a model, testing the core.
- **How it showed:** A `resume` that came at once after a kill was now and then refused, as if the run were still going.
- **Cause:** A child that the root was starting has copies of its locks until its `exec`.
- **Fix:** A root also has a record lock on `control.json`, which no child inherits. The next waits for the events' lock, for up
  to 2 s, only while that file is there without it. It reads how the run ended once it has the lock, and so does `cancel`. An
  earlier fix waited for any holder, and was undone: a second root got in as a live one ended, with what it had read before, and
  ran `finally` again in 10 of 120 runs of the history check.
- **Test:** `a_resume_waits_for_a_lock_only_if_its_root_is_dead` and
  `a_resume_that_gets_the_lock_just_after_a_success_runs_nothing` (crates/cli/tests/runs/saving/locks.rs).
- **Cost:** Beside a live root of an earlier release, a second is refused 2 s later.
