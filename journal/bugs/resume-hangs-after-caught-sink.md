# resume-hangs-after-caught-sink

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on the fix.
- **How it showed:** A `resume` hung in a `try` with an `if` that had `stdin()` in a branch. Reduced, it needs no fault or `try`: a
  `let` hangs if a command in it reads another command from outside it, and gives a value to a step with `stdin()`.
- **Cause:** The fix of [live-output-held-by-command-value](live-output-held-by-command-value.md) had the inner command's output stored.
  That is committed only with what it read, which the graph outside hadn't stored, and acknowledged only after the `let`.
- **Fix:** A command isn't stored for that purpose if it rests on an input of its graph that could differ.
- **Test:** `a_value_that_comes_from_outside_a_let_by_way_of_a_command_does_not_hold_up_stdin`
  (crates/cli/tests/runs/limits/endless.rs).
- **Cost:** Such a value holds the endless stream back, as in `7c2986b`.
