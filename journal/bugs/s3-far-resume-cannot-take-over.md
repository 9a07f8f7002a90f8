# s3-far-resume-cannot-take-over

Status: fixed

- **Found by:** a model, resuming a busy live run from 150 ms away, with the old root beside MinIO.
- **How it showed:** `resume` gave up in both of two runs: `another root keeps writing there`.
- **Cause:** It tried at most 16 numbers at once, and the root took more in that time. It also went back to one at a time
  whenever it met a number that a merge had freed.
- **Fix:** Such a number counts as a miss too, and the tries double up to 128 at once. The old root then ended after 4.6 to 6.5 s in six runs.
- **Still so:** A root that syncs 128 times in two of its successor's round trips stays ahead.
- **Test:** `a_successor_catches_up_with_a_root_that_is_far_ahead_of_its_listings` (crates/storage/tests/remote/state.rs).
