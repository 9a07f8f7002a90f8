# rival-append-skips-finally

Status: fixed

- **Found by:** a model, testing the fixes of 0.2.0.
- **How it showed:** When two separate runs appended to one file at the same moment, one of them now and then failed with
  "another root, with a copy of the state folder", though there was no copy, and never ran its `finally`.
- **Cause:** The file's label was taken to say who held its lock. But a run takes the lock before it reads or changes the label.
- **Fix:** A root first takes a lock that only its own run takes, and then the common one. The one that it finds held tells a
  copy from another run, and meeting another run is an ordinary failure.
- **Test:** `an_append_that_meets_another_run_at_its_file_still_runs_finally` (crates/cli/tests/runs/saving/locks.rs).
- **Cost:** One more lock each time that `append` opens its file. Speed not measured.
