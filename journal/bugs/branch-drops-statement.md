# branch-drops-statement

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** `unwrap(approved[digest])` in the chosen branch of an `if` over values was never computed, so the check
  passed.
- **Cause:** Such an `if` becomes one expression, which kept only the definitions that its result uses.
- **Fix:** Outside lambdas, the expression first works out each definition that could fail and that the result might not
  reach. It stays an expression, so no step is added. Stored runs keep their meaning, since inside a `try` the steps would
  change.
- **Test:** `a_statement_in_the_chosen_branch_of_an_if_over_values_is_computed` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** Programs whose check was skipped now fail. Speed not measured.
