# unnoted-cancel-undone-by-restore

Status: open
Part: 1

- **Found by** a model, reading a fix.
- **How it showed.** A queued run is cancelled while its service, which has no replicas, can't reach the bucket. Restoring an
  earlier backup starts it.
- **Likely cause.** Only the database knows of that cancel.
- **Test.** None, but the last round of `a_restored_folder_does_not_undo_a_cancel` shows it if it is put first.
