# wrong-token-resume-kills-frozen

Status: fixed
Class: B
Group: 11

- **Found by** a model.
- **How it showed.** A `resume` that the orchestrator refuses for its token gives up every frozen command. The next one, with
  the right token, can't thaw a healthy `once` command, and fails.
- **Likely cause.** any end of a root spends every token, also those that it only inherited
  (crates/core/src/coordinator/ending.rs, `shut_down`). This root never reached the orchestrator, so it can't even end the
  frozen process.
- **Elsewhere.** any other slip that ends a `resume` before it has started anything, such as a wrong `--orchestrator` key or
  `--listen`.
- **Fix.** A root that ends as `no_engine` doesn't spend the tokens of the runners that it has never woken. See [frozen-once](../frozen-once.md).
- **Test.** `checks/cases/wrong-token-resume-kills-frozen`.
