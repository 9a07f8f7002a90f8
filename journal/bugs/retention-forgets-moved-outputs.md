# retention-forgets-moved-outputs

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A run with an output in its own folder ends on SQLite. The queue moves to `--database`. The run passes
  `--keep-for` or `--keep-runs`, and a replica other than that of the old data folder looks at it first. No fault is needed.
  The result: it is forgotten, and its download gives 404. The first replica then sweeps its folder. The bytes are left only
  as `packed-*` objects, which nothing can fetch, and only because of `expiry-leaves-success-in-bucket`. For a failed run
  those go too (read).
- **Cause.** At 0.3.0: crates/service/src/outputs.rs:14-19 (`has_outputs`) looks at the backup and at this machine's folder.
  A download also looks at `PackedOutputs` (http/transfer.rs:73).
- **Fix.** `Outputs::find` serves both downloads and retention, and an error keeps the run.
- **Test.** `checks/cases/retention-forgets-moved-outputs`.
- **Cost.** Not measured.
