# s3-slow-completion-called-lost

Status: fixed

Found by a model, testing others' leads.

**How it showed.** A completion that takes over 10 s is sent again. The store refuses the second while the first is at
work, so the run fails with "expired or been aborted", and the object then appears.

**Cause.** After `NoSuchUpload` the root looked for the object once, while its first try was still at work.

**Fix.** It keeps looking for its stamp for 150 s.

**Test.** `a_completion_that_is_still_at_work_when_it_is_sent_again_is_waited_for`, in
`crates/storage/tests/remote/completing.rs`.

**Cost.** An upload that the store really drops during its commit is reported 150 s later.
