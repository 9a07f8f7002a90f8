# lambda-unused-let-skipped

Status: fixed

- **Found by:** a model.
- **How it showed:** A check that is bound by `let` fails the run in a treatment, but is never computed once that treatment is
  called from `map`. And the verdict of a treatment that runs tests can be dropped in silence.
- **Cause:** A lambda worked out only its statements and its result. Any treatment with a command could have its `Bool` dropped.
- **Fix:** It also works out a `let` that could fail and that nothing uses. A dropped verdict of a `try` or an unchecked command
  is refused.
- **Test:** `the_verdict_of_tests_that_may_have_failed_is_not_dropped` and
  `a_statement_in_a_lambda_is_computed_unless_its_branch_is_not_taken` (crates/cli/tests/runs/meanings).
- **Cost:** A new refusal, which spares stored runs.
