# try-around-each-pins-stdin

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on the fix.
- **How it showed:** An `each` behind `stdin()` in a `try`, whose result was appended outside it, had nothing acknowledged or dropped.
  The run ended as `over_limit`.
- **Cause:** The step that gathers a `try`'s failures also waits for the streams that it hands on, but reads its inputs one at a time.
  So it stood at the start of that stream until the `each` had ended.
- **Fix:** Each such stream has a reader of its own, which passes on only how it ended.
- **Test:** `a_try_that_hands_on_the_result_of_an_each_keeps_nothing` (crates/cli/tests/runs/limits/endless.rs).
- **Cost:** One more step for each. Stored runs keep their graphs. Speed not measured.
