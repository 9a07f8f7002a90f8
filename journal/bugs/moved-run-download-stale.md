# moved-run-download-stale

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** Plain use. A run that had begun is moved to replicas, finishes another output, and then waits for an
  approval. The result: only what was finished at the move, even from the replica that has the folder.
- **Cause.** At 0.3.0: crates/service/src/http/transfer.rs:73 prefers the archive that was packed at the move. `finish` packs
  it again, but `park` doesn't (queue/supervisor/mod.rs:510).
- **Fix.** Outputs are also packed when a run starts to wait, and an archive counts only while its receipt is the present
  one.
- **Test.** `checks/cases/moved-run-download-stale`.
- **Cost.** Not measured.
