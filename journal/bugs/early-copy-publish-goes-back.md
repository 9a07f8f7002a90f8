# early-copy-publish-goes-back

Status: fixed

- **Found by:** a model, testing the fix of `unlabelled-publish-goes-back`.
- **How it showed:** A state is copied in its run's first second, and the copy is resumed after the run has succeeded. On a disk
  without extended attributes, `publish` then puts an earlier version over the last.
- **Cause:** A state with no seal counted as a copy only if its lock was over a second younger than the run, to allow for the
  disk's clock.
- **Fix:** The journal has the lock's own time of birth.
- **Test:** `a_copy_from_the_first_second_of_a_run_is_one_too` (crates/storage/tests/local/copies.rs).
- **Cost:** One entry in the journal.
