# try-each-download-fetched-twice

Status: fixed

- **Found by:** a model, as a tester of the fix of [try-large-changing-url-fails](try-large-changing-url-fails.md). A model worked on it.
- **How it showed:** A download that a `try` handed on through an `each` was still fetched twice when it outgrew the spool.
- **Cause:** An `each` didn't pass on that its items were downloads, and the `try` waits for its failures and not for its result.
- **Fix:** Both now count. A download that is read late for another reason, such as a check of its digest, is still fetched again, as
  the manual says of any source.
- **Test:** The last two programs of `a_download_that_waits_for_its_trys_ok_is_fetched_once_though_it_outgrows_the_spool`
  (crates/cli/tests/runs/transfers/urls.rs).
- **Cost:** As for that fix.
