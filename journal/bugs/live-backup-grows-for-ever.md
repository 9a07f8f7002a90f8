# live-backup-grows-for-ever

Status: open
Part: 2
Summary: With a service's state in a bucket, the backup of a run's own folder keeps every segment that `retain:` has removed.

- **Found by** a model.
- **How it showed.** With a service's state in a bucket, the backup of a run's own folder keeps every segment that `retain:`
  has removed.
- **Likely cause.** nothing deletes a pack while the run lives (crates/storage/src/own_folder/packs.rs:70).
- **Elsewhere.** `Change::Remove` leaves the file's extents in the root's memory (index.rs:81), and its entries in the
  journal, which every resume and download reads.
- **Tried.** Nothing yet.
- **A fix to try.** drop the extents of a file with no name, and delete packs that no extent uses once the journal is synced.
- **Test.** `checks/open-bugs/tests/live-backup-grows-for-ever`, which is expected to fail.
