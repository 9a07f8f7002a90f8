# proxy-restart-cuts-stdout

Status: fixed

- **Found by:** a model, testing the service behind nginx. A model worked on the fix.
- **How it showed:** Behind a proxy that speaks HTTP/1.0, a restart of the service made `submit --wait` print part of `stdout`,
  and exit with 0.
- **Cause:** The client took the clean end of an answer for the end of the run.
- **Fix:** A followed file has ended only if the run has, and its length is reached. An archive must have its closing block.
- **Test:** `an_answer_that_a_proxy_ends_early_is_not_taken_for_the_whole` (crates/cli/tests/service/downloads.rs).
- **Cost:** Two more requests for each followed file.
