# edited-upload-unnoticed

Status: open
Part: 1

- **Found by** a model, fixing a related bug.
- **How it showed.** An edit of a service's copy of an uploaded file that keeps its size and time goes unnoticed, so two reads
  in one run differ.
- **Likely cause.** `restorable_identity` (crates/storage/src/sources/file.rs) leaves out the change time, which a restore
  doesn't keep.
- **Test.** None yet.
