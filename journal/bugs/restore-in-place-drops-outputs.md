# restore-in-place-drops-outputs

Status: fixed

- **Found by** a model, testing the fix of `restored-folder-misses-live-root`.
- **How it showed.** A backup is put over a stopped service's data folder with `rsync -a` while a root lives. The run succeeds,
  and `--download` exits with 0 but lacks the outputs that it wrote since. Remove the data folder before you restore it.
- **Fix.** Before each commit, a root checks that its journal's name still has its inode and length. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_root_saves_nothing_once_its_journal_is_replaced_overwritten_or_removed` (crates/cli/tests/service/standing.rs).
