# new-machine-succeeds-without-outputs

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A run has its state in a bucket, and its outputs on the disk. Its machine is lost, and another resumes it.
  It succeeds, and calls the output complete, with half of the files.
- **Cause:** A missing output was taken for one that a reader had removed.
- **Fix:** `resume` refuses if the staging area of that disk has gone too. A run with its state in a bucket keeps its areas
  until it succeeds. Of a run that 0.3.0 began, only an unfinished `write` or `write_files` proves that there was an area.
- **Test:** `a_run_is_resumed_without_outputs_that_were_taken_but_not_without_their_disk`
  (crates/storage/tests/remote/proofs.rs).
- **Cost:** Such a run that fails leaves an empty hidden folder.
