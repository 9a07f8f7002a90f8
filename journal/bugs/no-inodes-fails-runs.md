# no-inodes-fails-runs

Status: fixed

- **Found by** a model, testing operations.
- **How it showed.** With few inodes left on the service's disk, runs ended as `invalid`, `failed` or `over_limit` instead of waiting.
- **Cause.** The probe for room needed one inode, and a root needs about twenty. And a disk with most of its bytes free counted as ample,
  so a run that had met it twice could "never fit".
- **Fix.** The probe makes 48 files, and an ample disk has most of its inodes free too. Asking the system for the number wasn't enough for
  the probe, since it says nothing of quotas, and some file systems always answer 0.
- **Test.** `a_run_waits_for_inodes`, in `crates/cli/tests/service/interruptions.rs`.
- **Cost.** 47 more empty files for each probe. Speed not measured.
