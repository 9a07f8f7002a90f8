# old-approval-run-refused-needlessly

Status: fixed

- **Found by** a model, testing the fix of [old-run-rebuilds-after-approval](old-run-rebuilds-after-approval.md).
- **How it showed.** `resume` refuses a run of 0.3.0 that has an `approval` and any `repeatable` command, even one that has
  nothing to do with the approval. `cancel` doesn't run its `finally` either.
- **Cause.** The list of changes asked only whether the program has both.
- **Fix.** The compiler says whether an approval waits for a `repeatable` command, by the rule that it has for new runs.
- **Test.** None. Since [the rule for older releases](../rule-older-releases.md), every such run is left to its release.
- **Cost.** None known.
