# restore-in-place-drops-outputs

Status: open
Part: 1
Summary: A backup is put over a stopped service's data folder with `rsync -a` while a root lives. The run succeeds, and `--download` exits with 0 but lacks the outputs that it wrote since. Remove the data folder before you restore it.

- **Found by** a model, testing the fix of `restored-folder-misses-live-root`.
- **How it showed.** A backup is put over a stopped service's data folder with `rsync -a` while a root lives. The run succeeds,
  and `--download` exits with 0 but lacks the outputs that it wrote since. Remove the data folder before you restore it.
- **Promise.** SVC-10.
- **Likely cause.** `root.lock` is unchanged, so it keeps its inode, and `exit_if_over` (crates/run/src/tenancy.rs) sees nothing.
  The root goes on in a journal that has no name any more, and the download takes its list from the backup's journal.
- **Test.** `checks/open-bugs/tests/restore-in-place-drops-outputs`, which is expected to fail.
