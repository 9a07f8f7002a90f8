# edited-source-unnoticed

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A run has replaced an old output that was a hard link to its source. An edit of the source that keeps
  its size and time then goes unnoticed, so two reads in one run differ, with exit 0.
- **Likely cause.** crates/storage/src/sources/relinked.rs:18. The change time of such a file is never looked at again.
- **Elsewhere.** (from the journal, not tried) a file that was uploaded to a service.
- **Tried.** Nothing yet.
- **A fix to try.** note the new change time after each of the run's own links and renames, and accept only those.
- **Test.** `checks/open-bugs/tests/edited-source-unnoticed`, which is expected to fail.
