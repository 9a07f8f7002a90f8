# take-over-misses-upload

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** After a take-over, an `optional` glob took the upload that had stayed behind for no files, and the run
  succeeded.
- **Cause:** Nothing checked that the working directory was still the run's.
- **Fix:** A relative source fails the run, whatever is around it, if that directory is missing. Any relative path does if
  it was another service's own folder.
- **Test:** `a_take_over_puts_nothing_in_place_of_an_upload_or_a_secret_that_stayed_behind`
  (crates/cli/tests/service/standbys.rs).
- **Cost:** A taken-over run can no longer write relative outputs where its first service's folder was.
