# own-folder-backup-entry-per-file

Status: open
Part: 2
Summary: A service keeps its state in a bucket, as every replica does. A run saves 100,000 small files in its own folder, and its root far passes `--memory`.

- **Found by** a model.
- **How it showed.** A service keeps its state in a bucket, as every replica does. A run saves 100,000 small files in its own
  folder, and its root far passes `--memory`.
- **Likely cause.** crates/storage/src/own_folder/backup.rs:24 and :73. The index, two maps of inodes, the names and the
  changes are all in memory, outside the budget.
- **Elsewhere.** (read) the next root restores from the same index.
- **Tried.** Nothing yet.
- **A fix to try.** keep the index on disk, as the ledger is, and journal changes as they are found.
- **Test.** `checks/open-bugs/tests/own-folder-backup-entry-per-file`, which is expected to fail.
