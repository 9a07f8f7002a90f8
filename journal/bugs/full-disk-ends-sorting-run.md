# full-disk-ends-sorting-run

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A served run that a full disk stopped ended as `over_limit` if it had scratch files.
- **Cause:** The service probed the disk after the root had freed them. Even the root is too late at its end, since a sort's
  files go with the failed step.
- **Fix:** A served root probes its folder's disk at the moment when any write fails for lack of room, and saves that as its
  [cause](shutdown-runs-finally-early.md). The service waits until more is free than the root left, or for a growing pause.
  A run whose end twice leaves most of the disk free fills it by itself, and ends.
- **Test:** `a_run_whose_end_frees_the_room_that_it_lacked_waits_without_its_finally`,
  `a_run_whose_own_scratch_files_can_never_fit_ends` (crates/cli/tests/service/interruptions.rs).
- **Cost:** A run that is too large for a disk that is over half full keeps its place, and is tried again up to once an
  hour, until it is cancelled.

The first fix tried the disk after the failed write, and could find room again by then: its test failed 7 of 60 runs on a
loaded machine. Now a failed write to a scratch folder that lies in the run's own counts by itself, and 200 of 200 passed.
