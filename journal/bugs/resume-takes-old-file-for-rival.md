# resume-takes-old-file-for-rival

Status: fixed

- **Found by:** a model, testing the operator's tools.
- **How it showed:** A run that was killed while it replaced an earlier run's files could never be resumed, if its `old-*` files
  were removed or its first `resume` was killed too.
- **Cause:** Keeping a file moves its change time, so only the kept name told it from a rival's. `resume` also removed that name
  before it made it again.
- **Fix:** A commit notes each file of another run that it means to replace, and a kept name that is already right stays. The
  time of birth would miss a rival that had staged its file before this run began.
- **Test:** `an_earlier_runs_files_are_no_rivals_once_their_kept_names_have_gone` (crates/cli/tests/runs/saving/naming.rs).
- **Cost:** A journal entry for each such file. Speed not measured.
