# url-redirect-loses-ranges

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** Behind a redirect, one failed retry turned ranges off for good.
- **Cause:** The failed try forgot where the content had come from, so the same place was then taken for another.
- **Fix:** It is remembered. Tries alternate between that place and the URL, and a range counts if it comes from that place.
- **Test:** `a_redirected_download_keeps_its_ranges_after_a_failed_try` (crates/cli/tests/runs/transfers/retries.rs).
- **Cost:** None. Speed not measured.
