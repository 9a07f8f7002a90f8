# unsealed-restore-repeats-once

Status: fixed

- **Found by:** a model, from a gap that the fix of [old-backup-repeats-once](old-backup-repeats-once.md) left.
- **How it shows:** A backup that is copied over the folder itself repeats a `once` command if an earlier release had left or queued
  the run, and so no seal. So does any copy of such a release's state in object storage, and a restored queue on a disk with no times
  of birth.
- **Fix.** A state without a matching seal is a copy, and no lock is dated. See [the rule for restores](../rule-restores.md).
- **Test.** `a_state_that_an_earlier_release_left_without_a_seal_is_a_copy_for_good` (crates/state/src/seal.rs).
