# reuse-takes-other-runs-notes

Status: fixed
Class: A
Group: 15

- **Found by** a model, 3 of 3 times, and on 0.4.0 too. In the second run's folder, and in a third, the tests run again and fail.
- **How it showed:** If an `s3://` state URL has been cleared and used again from another folder or machine, `--reuse URL` in the first folder takes the results of the URL's earlier run. Tests that failed in the named run count as passed, and a deployment goes ahead with exit 0. `logs URL` there shows the earlier run's log as this one's.
- **Promise:** CACHE-8: a command is taken only if it exited with 0 in the earlier run. `docs/cache.md`: a state in a bucket "can be reused only on the machine where its last root ran".
- **Cause:** The local folder is named by the URL alone. `status` and `resume` ask `residence::is_last_root_here` (`crates/run/src/residence.rs`) for that very reason, but `Earlier::load` in `crates/cache/src/reuse.rs` doesn't. It takes only the number of roots from the bucket, and the notes in `finished-1/` name no run. `logs` doesn't ask either, and a `resume` in that folder numbers its attempts on from the other run's log.
- **Fix:** Before a command uses a URL, it compares the id in the local folder's `control.root` with the record's, and renames the folder if they differ (`set_aside_other_run`, crates/cli/src/state.rs). So no reader of notes, logs, events or failed commands needs a check of its own, and the earlier run's files are kept. A folder that `OFFSHOOT_LOCAL_STATE` names is taken as given.
- **Cost:** One more fetch of the record, for a run in a bucket that isn't live.
- **Test:** `checks/cases/reuse-takes-other-runs-notes`.
