# early-copy-publish-goes-back

Status: open
Part: 1

- **Found by** a model, testing the fix of `unlabelled-publish-goes-back`.
- **How it showed.** A state is copied in its run's first second, and the copy is resumed after the run has succeeded. On a disk
  without extended attributes, `publish` then puts an earlier version over the last.
- **Promise.** RES-5.
- **Likely cause.** A run that only publishes has no seal, and `is_younger_than_its_run` (crates/storage/src/seal.rs) allows a
  second for a disk's clock. So `Rolling::check_caught_up` takes the copy for the original. A seal at the first version may do.
- **Test.** `checks/open-bugs/tests/early-copy-publish-goes-back`, which is expected to fail.
