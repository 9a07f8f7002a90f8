# restore-drops-bucket-commit

Status: fixed
Class: A
Group: 7

- **Found by** a model, by the steps of `docs/restoring.md` and with no other fault. It is a race: of 12 busy runs with `once`, 2 ran a command twice, and of 12 without, 7 diverged. The script shows it in most turns, also with 0.5.0, and never if the roots are killed first.
- **Promise.** CMD-8, OUT-1 and SVC-15: "Open runs then carry on through a restore or a snapshot, and their `once` commands ... all hold."
- **Cause.** `Folder::mirror` in `crates/state/src/folder.rs` opens the journal again by its path, and saves whatever `read_at` gives, which is short past a file's end. The backup has that root's working copy at the same path, with an older journal. So the save lacks the commit, and `Log::sync` counts it as durable: the claim is granted, or the output appears. `exit_if_displaced` in `crates/engine/src/root/journal.rs` looks only before the commit's other requests to the store, so a slower store widens the window. By reading, a save that merges earlier objects (`start_for`) would remove those too.
- **Two lesser forms.** If the path is missing at that moment, as when the run was still queued in the backup, the run ends as `failed` with "can't read .../journal", and its `finally` is told so: `is_displaced` gives false once the log has a fault. That was seen in 3 trials. And twice the service started with an empty queue after `mv data newer; mv backup data`, probably because a live root had made `data` again, so that the backup went inside it.
- **Fix.** A journal is saved through its own descriptor, and a short read of any file fails. A root whose commit fails after its journal has been moved ends as if it were killed.
- **Test.** `checks/cases/restore-drops-bucket-commit`.
