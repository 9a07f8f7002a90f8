# page-guesses

Status: fixed

- **Found by:** a model, in Chromium. A model worked on the fix.
- **How it showed:** A failed item was green if another had its label. The critical path blamed the wrong steps. A wait
  for input passed for a wait for an engine. After a resume, a silent attempt showed the next one's log.
- **Cause and fix:** See [recorded-waits](../recorded-waits.md).
- **Test:** crates/service/web/tests/explanations.js, and crates/cli/tests/runs/contract/events.rs.
