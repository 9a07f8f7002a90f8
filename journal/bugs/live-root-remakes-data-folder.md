# live-root-remakes-data-folder

Status: open
Class: B
Group: 7
Summary: If a service's data folder is moved aside while its roots are busy, one may make that path again. `mv backup data` then puts the backup inside it, and the service starts with an empty queue. Use `mv -T`, and check that it succeeds.

- **Found by** a model, in restores under load, also with 0.5.0. [restore-drops-bucket-commit](restore-drops-bucket-commit.md) had guessed at it, and its fix left it.
- **Promise.** `docs/restoring.md`: stop the service, and put the backup in the folder's place.
- **Cause.** A root ends at its next commit, but until then it makes folders in its state with all their parents: for reports and artifacts (`crates/engine/src/root/logs/{attachments,unnamed}.rs`) and for stored streams (`crates/state/src/staging/segmented.rs`). There are more such places.
- **A fix to try.** Make nothing above the state's folder once a root has begun. Or have the service refuse a data folder that has runs and no queue.
- **Test.** `checks/open-bugs/tests/live-root-remakes-data-folder`.
