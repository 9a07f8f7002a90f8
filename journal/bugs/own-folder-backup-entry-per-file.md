# own-folder-backup-entry-per-file

Status: fixed

- **Found by** a model.
- **How it showed.** A service keeps its state in a bucket, as every replica does. A run saves 100,000 small files in its own
  folder, and its root far passes `--memory`.
- **Cause.** The index, two maps of inodes, the names and the changes were all in memory.
- **Fix.** The index is on the disk, and changes are journalled as they are found. See [the entry](../backup-index-on-disk.md).
- **Test.** `a_root_that_backs_up_many_files_keeps_to_its_memory`.
