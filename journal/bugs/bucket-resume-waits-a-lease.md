# bucket-resume-waits-a-lease

Status: fixed

**How it showed.** A run with its state in a bucket used an engine, and then failed in the ordinary way or waited for an approval.
Its next root started no command for a whole `--lease`. So did that of a run with a `finally` and a local state, after an approval.

**Cause.** The root's last record, which says that its engines are gone, was only appended. Nothing synced the journal after it, so it
never reached the bucket. And a served root that was stopped between `main` and `finally` wrote no such record at all.

**Fix.** That record is a commit, and such a root syncs it once its core has stopped.

**Tests.** `an_approved_run_waits_out_no_lease` and `a_run_in_a_bucket_that_is_approved_or_has_failed_waits_out_no_lease`, in
`crates/cli/tests/service/approvals.rs`.
