# dropped-verdict-passes

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** A statement that called a treatment for its `Bool` was accepted, and a statement in a lambda was never
  computed.
- **Cause.** The refusal knew only operators and built-in functions. A lambda computed only what its result needs.
- **Fix.** Such a call is refused if the treatment has no command, sink or `fail`. A lambda computes its statements, though
  still not an unused `let`.
- **Test.** `meanings::checks::the_verdict_of_a_treatment_that_does_nothing_else_is_not_dropped` and
  `a_statement_in_a_lambda_is_computed_unless_its_branch_is_not_taken`, in `crates/cli/tests/runs`.
- **Cost.** A wider refusal, and a lambda's statement can fail. Stored runs are spared both.
