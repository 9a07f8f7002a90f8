# restore-drops-bucket-commit

Status: open
Class: A
Group: 7
Summary: If a service with `--state s3://` has its data folder restored while its roots still work, as they do when it is only stopped, a root can take a commit for saved that never reached the bucket. A `once` command then runs twice, with exit 0, or the run ends as `diverged`. Kill the roots, or restart the machine, before you restore.

- **Found by** a model, by the steps of `docs/restoring.md` and with no other fault. It is a race: of 12 busy runs with `once`, 2 ran a command twice, and of 12 without, 7 diverged. The script shows it in most turns, also with 0.5.0, and never if the roots are killed first.
- **Promise.** CMD-8, OUT-1 and SVC-15: "Open runs then carry on through a restore or a snapshot, and their `once` commands ... all hold."
- **Cause.** `Folder::mirror` in `crates/state/src/folder.rs` opens the journal again by its path, and saves whatever `read_at` gives, which is short past a file's end. The backup has that root's working copy at the same path, with an older journal. So the save lacks the commit, and `Log::sync` counts it as durable: the claim is granted, or the output appears. `exit_if_displaced` in `crates/engine/src/root/journal.rs` looks only before the commit's other requests to the store, so a slower store widens the window. By reading, a save that merges earlier objects (`start_for`) would remove those too.
- **Two lesser forms.** If the path is missing at that moment, as when the run was still queued in the backup, the run ends as `failed` with "can't read .../journal", and its `finally` is told so: `is_displaced` gives false once the log has a fault. That was seen in 3 trials. And twice the service started with an empty queue after `mv data newer; mv backup data`, probably because a live root had made `data` again, so that the backup went inside it.
- **A fix to try.** Read through the file's own descriptor, and fail on a short read. Treat a fault of a displaced journal as the root's death, and not as the run's failure.
- **Test.** `checks/open-bugs/tests/restore-drops-bucket-commit`, which is expected to fail.
