# resume-refused-after-kill

Status: fixed

- **Found by:** a model, under load.
- **How it showed:** A `resume` right after a kill was now and then refused, as if the run were still going.
- **Cause:** By reading: a child that the root was starting has a copy of its locks until its `exec`. The service already
  waited for that, and a root didn't.
- **Fix:** The state folder's lock and that of the events are tried for 2 s.
- **Test:** `a_resume_outwaits_the_locks_that_a_dead_roots_child_still_has` (crates/cli/tests/runs/saving/places.rs), which
  injects the refusals.
- **Cost:** A second root is refused some seconds later.
