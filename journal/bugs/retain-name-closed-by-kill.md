# retain-name-closed-by-kill

Status: open
Class: C
Group: 16
Summary: If a root is killed while it commits for a `retain` in a bucket, and the stream's names come again, the run may stop until it is given `resume --again OBJECT`.

- **Found by** a model, as what the fix of [retain-name-closed-after-take-over](retain-name-closed-after-take-over.md) left.
- **How it showed.** Seven names in turn, several files a second, and up to three kills in each run, on a busy machine: 17 of 40 runs stopped, on MinIO and SeaweedFS. With 0.5.0, 17 of 20 failed for good.
- **Cause.** A root that has shown a group may have sent its removals, and no condition keeps a late one from a later object.
- **Test.** None yet. `crates/storage/tests/remote/rolling.rs` expects the question while a removal is held.
