# download-cut-by-restart

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A restart of the service during a download gave exit code 1 and a partly replaced folder.
- **Cause:** Only the headers of an answer were retried.
- **Fix:** A download whose connection breaks starts again, for as long as it gets further, and ten more times otherwise.
  JSON answers are retried to their ends.
- **Test:** `a_download_that_is_cut_off_is_fetched_again` (crates/cli/tests/service/downloads.rs).
- **Cost:** Each try fetches everything again.
