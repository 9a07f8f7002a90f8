# linked-runs-folder-loses-outputs

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** No fault. The operator has made `runs`, in the data folder, a symbolic link to a larger disk. The
  service starts, and runs succeed. The result: exit 0 and an empty folder, with only the notice that one output isn't in the
  run's own folder. At `--keep-for` the run's folder is deleted, with the only copy.
- **Cause.** At 0.3.0: crates/service/src/outputs.rs:55 compares each output's canonical path with `work`, of which only the
  data folder's part is canonical (crates/service/src/start.rs:106). So every output counts as "elsewhere", and `has_outputs`
  says that there are none.
- **Fix.** A run's folder goes by the real path of `runs`.
- **Test.** `checks/cases/linked-runs-folder-loses-outputs`.
- **Cost.** Not measured.
