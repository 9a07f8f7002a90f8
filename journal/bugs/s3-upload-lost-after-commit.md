# s3-upload-lost-after-commit

Status: fixed

Found by a model, testing connectors.

**How it showed.** If the root dies between its journal's commit and an upload's completion, and the store then drops
the upload, no resume ever succeeds.

**Cause.** The journal had the commit while its bytes were only an unfinished upload, and recovery had no way back.

**Fix.** Uploads are completed before anything else of their commit is shown, and nothing is reported or trimmed until
all is published. So an unfinished commit is always the engine's last record. If the store has lost one of its uploads,
`resume` journals `Revoked`, and goes on as from a backup of the moment before. `status` doesn't count such a commit,
unless an earlier release made it, which may have reported it. Objects that it had completed are compared with the
replay, so a step that doesn't repeat ends as `diverged` there.

**Test.** `a_commit_whose_upload_is_lost_before_its_completion_is_revoked`, in
`crates/storage/tests/remote/completing.rs`.

**Cost.** Two new journal entries, `Completing` and `Revoked`. Local outputs of a commit wait for its uploads.
