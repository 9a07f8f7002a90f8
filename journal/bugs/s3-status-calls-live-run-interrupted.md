# s3-status-calls-live-run-interrupted

Status: fixed

- **Found by:** a model.
- **How it showed:** With `s3://` state, `status` in another folder says `interrupted` of a healthy run, and of one that has
  succeeded. Whoever resumes it on that word stops the live root.
- **Cause:** The lock and the outcome are only in the root's local folder, and their absence was taken for its death.
- **Fix:** Without proof either way, `status` says `unknown`, and advises no `resume`.
- **Test:** `checks/cases/s3-status-calls-live-run-interrupted`.
- **Cost:** From elsewhere, a dead root is `unknown` too.
