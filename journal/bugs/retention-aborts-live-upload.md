# retention-aborts-live-upload

Status: fixed

Found by a model, reading its own fix of [retention-leaves-staging](retention-leaves-staging.md). No release had it.

**How it showed.** Giving an old run up aborted the staged upload of a live run to the same object, whose commit then failed.

**Cause.** Uploads were chosen by their object's name, as they are right after a success.

**Fix.** The root notes a hash of each upload's id, and a run that is given up aborts only those. Uploads of earlier releases,
and those whose engine was lost just as it began them, are left to the bucket's rule.

**Test.** `a_run_that_is_given_up_loses_its_uploads_and_no_other_runs`, in `crates/storage/tests/remote/discarding.rs`.

**Cost.** One more question to the root, and one journal entry, for each object. Speed not measured.
