# stalled-stderr-outlasts-timeout

Status: fixed

- **Found by:** a model, testing with public reports of similar faults. A model worked on the fix.
- **How it showed:** If nothing read its standard error, the root never exited.
- **Cause:** The echo, warnings and the last message all wrote to it with no limit.
- **Fix:** A root's standard error has a thread of its own. Once the timeout has passed, or a cancel has come, a reader that
  takes nothing for 2 s isn't waited for. Warnings never wait longer, nor do the last events.
- **Test:** `a_standard_error_that_nobody_reads_holds_up_neither_the_timeout_nor_a_signal`
  (crates/cli/tests/service/endings.rs).
- **Cost:** One more thread, and a hand-over for each write; speed not measured.
