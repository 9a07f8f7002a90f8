# try-large-changing-url-fails

Status: fixed

- **Found by:** a model, testing the fixes of 0.2.0. A model worked on the fix.
- **How it showed:** `let t = try { read(url) }; if t.ok { t.value | write(...) }` failed the run with "has changed" if the body was
  larger than the spool and differed from one request to the next.
- **Cause:** Since [try-ok-before-stream-fails](try-ok-before-stream-fails.md), `ok` waits for the whole read. The reader waits for
  `ok`, so a full spool dropped the body, and it was fetched again.
- **Fix:** A download that a `try` reads to its end, and whose other reader is stuck, no longer counts against the spool's quota
  (`streams/downloads.rs`). Only a full disk or a lost engine has it fetched again. Files and objects are still read again.
- **Test:** `a_download_that_waits_for_its_trys_ok_is_fetched_once_though_it_outgrows_the_spool`
  (crates/cli/tests/runs/transfers/urls.rs).
- **Cost:** Such a download takes disk beside `--spool`. Batches have one more field. Speed not measured.
