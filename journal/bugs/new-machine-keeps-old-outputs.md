# new-machine-keeps-old-outputs

Status: fixed

- **Found by:** a model, testing `resume` of a state in a bucket.
- **How it showed:** A run with its state in a bucket has saved local files, and its machine is lost. The machine that resumes
  it has last night's files at those paths. The run succeeds and calls them complete, so the folder mixes old and new outputs.
- **Cause:** Only a missing path was refused.
- **Fix:** On a disk that lacks the run's staging area, each file must have the run's label, or its size and time.
- **Test:** `a_run_is_resumed_without_outputs_that_were_taken_but_not_without_their_disk`
  (crates/storage/tests/remote/proofs.rs).
- **Cost:** None.
