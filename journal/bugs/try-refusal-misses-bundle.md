# try-refusal-misses-bundle

Status: fixed

- **Found by** a model, testing the fix of [refusals-hit-sound-checks](refusals-hit-sound-checks.md), which part of it came
  with.
- **How it showed.** Reading any block of a treatment or hand-off in a `try` let its half output be saved. So did a sink
  inside an `each` whose result wasn't saved.
- **Cause.** A whole scope counted as the step that gave both. The items of an `each` had only the fate of its result.
- **Fix.** Both are followed down to one command. The items of an `each` that holds a sink or a `once` command count as
  saved.
- **Test.** `meanings::checks::what_a_try_gives_is_not_saved_while_nothing_asks_how_it_went`, in `crates/cli/tests/runs`.
- **Cost.** A wider refusal. Stored runs are spared.
