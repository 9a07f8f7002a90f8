# try-slows-http2-download

Status: fixed

- **Found by:** a model, testing the fixes of 0.2.0.
- **How it showed:** In a `try`, a download from an HTTP/2 server 80 ms away was 20 times slower than without.
- **Cause:** The fix of [try-downloads-pass-memory](try-downloads-pass-memory.md) gave a look a window of 64 KiB, which
  its read then kept.
- **Fix:** Looks whose reads have yet to begin have the usual window as far as a sixteenth of the memory allows: 16 by default.
- **Test:** `a_download_in_a_try_may_be_sent_as_much_at_once_as_any_other` (crates/cli/tests/runs/transfers/http2.rs).
- **Cost:** That memory. Those that start beyond that number at once still get 64 KiB for each round trip.
