# pull-request-changes-mains-folders

Status: fixed

- **Found by** a model, on real processes. No release had it between scopes.
- **How it showed.** A pull request set a default ACL on `target`, and main's next products were writable by all. An owner, an
  attribute and a hard link between two equal files reached main too. On tmpfs so did content that was written through a mapping.
- **Cause.** Scopes share a slot, and it was compared with a version only by content, mode and time. Content was read only if the
  file's times had changed.
- **Weighed, not built.** Looking for each kind of leftover misses the next kind. Emptying the slot between scopes writes all
  dependencies again in most builds. A copy for each scope multiplies the disk.
- **Fix.** A slot notes its last scope. If the run doesn't read that one, the files that were made from a version and never touched
  move into new folders, and the rest go. That costs a rename for each file. Times of change are trusted only on the disks where the
  host's store trusts them.
- **Test.** `what_a_pull_request_changes_unseen_on_a_machine_does_not_reach_main` in `crates/cli/tests/runs/contract/cache_versions.rs`.
