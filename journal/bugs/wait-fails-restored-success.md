# wait-fails-restored-success

Status: open
Part: 3
Summary: `submit --wait` has seen its run end, and its next request gets 503 while the database is restored to when the run was queued. It exits with 1, saying that somebody has resumed the run. Nobody has, and the run is `succeeded`. Needs nginx.

- **Found by** a model.
- **How it showed.** `submit --wait` has seen its run end, and its next request gets 503 while the database is restored to
  when the run was queued. It exits with 1, saying that somebody has resumed the run. Nobody has, and the run is `succeeded`.
  Needs nginx.
- **Likely cause.** crates/cli/src/commands/submit.rs:160 asks for the status again, and drops the ending that `has_ended_at`
  saw (crates/service/src/client/mod.rs:252). Line 181 takes any unfinished status for a resume.
- **Elsewhere.** none found.
- **Tried.** Nothing yet.
- **A fix to try.** use the ending that was seen, or go back to following the run.
- **Test.** `checks/open-bugs/tests/wait-fails-restored-success`, which is expected to fail.
