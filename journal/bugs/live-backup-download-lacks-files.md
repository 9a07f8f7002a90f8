# live-backup-download-lacks-files

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A data folder is backed up while a run ends, and the run's own folder is copied before its state and the
  queue. After the restore, `submit --download` exits with 0 without the later outputs, and says that they are outside the
  run's folder.
- **Likely cause.** `lacking` (crates/storage/src/status.rs:76) checks nothing unless the state is in a bucket.
  crates/service/src/outputs.rs, `finished_outputs`, counts an output whose path can't be canonicalized as `elsewhere`.
- **Tried.** Nothing yet.
- **A fix to try.** compare the journal's written paths with the folder for local state too, and decide "elsewhere" from the
  recorded path. Mind that a plain copy loses labels and times (SVC-14). A tree that lacks some files, or a short `append`,
  should show the same with no message at all (read only).
- **Test.** `checks/open-bugs/tests/live-backup-download-lacks-files`, which is expected to fail.
