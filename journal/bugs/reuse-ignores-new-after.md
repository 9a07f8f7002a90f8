# reuse-ignores-new-after

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** With `after:` added to a step, `--reuse` still took the result that it had made before the step that it now waits for.
- **Cause.** Nothing recorded what a command had waited for.
- **Fix.** The notes have a digest of the program's wiring. A command that waits for others is taken only from a run with the same wiring. Comparing the order of starts and ends was not chosen: word of those reaches the root by different ways, and can swap.
- **Test.** `a_result_from_before_the_step_that_it_now_waits_for_is_not_reused` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** After steps are added, removed or renamed, commands that wait for others run again.
