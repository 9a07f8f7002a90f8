# lambda-temporaries-memory

Status: fixed

- **Found by:** a model, testing stress. A model worked on the fix.
- **How it showed:** A lambda that used `let sorted = sort(times)` 38 times took 502 MiB.
- **Cause:** A lambda's `let`s are written out, and nothing limited the sum of an evaluation's values.
- **Fix:** A call that occurs more than once is worked out once, when it is first needed. An evaluation whose values together
  pass ten times the limit for one ends as `over_limit`.
- **Test:** `a_let_in_a_lambda_is_worked_out_once` and
  `an_expression_whose_values_pass_the_memory_together_is_over_the_limit` (crates/cli/tests/runs/meanings/memory.rs).
- **Cost:** A new limit, of five eighths of `--memory`. Speed not measured.
