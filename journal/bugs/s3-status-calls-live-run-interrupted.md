# s3-status-calls-live-run-interrupted

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** With `s3://` state, `status` in another folder says `interrupted` of a healthy run, and of one that has
  succeeded. Whoever resumes it on that word stops the live root.
- **Likely cause.** (read) the lock and the outcome are only in the root's local folder.
  crates/cli/src/commands/status/text.rs:18 has the wording.
- **Elsewhere.** `cancel` can't reach such a run, but says so.
- **Tried.** Nothing yet.
- **A fix to try.** take a success from the record, as `resume` does. Otherwise say `unknown`.
- **Test.** `checks/open-bugs/tests/s3-status-calls-live-run-interrupted`, which is expected to fail.
