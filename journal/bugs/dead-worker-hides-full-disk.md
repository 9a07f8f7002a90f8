# dead-worker-hides-full-disk

Status: fixed

- **Found by** a model, which ran the tests of the reserve on a disk that starts above it. On a smaller one no failure counts,
  so they passed whatever the command did.
- **How it showed.** A worker used up the scratch disk's reserve between two looks and died, and a `try` caught that as its own failure.
- **Cause.** Its folder was removed before the disk was looked at.
- **Fix.** The disk is looked at first.
- **Test.** `attempts::forced_ends::a_full_scratch_disk_is_blamed_for_a_worker_or_a_service_only_if_it_lacked_its_reserve`, in `crates/cli/tests/runs`.
