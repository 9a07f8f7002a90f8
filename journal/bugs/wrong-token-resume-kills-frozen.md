# wrong-token-resume-kills-frozen

Status: open
Class: B
Group: 11
Summary: A `resume` that the orchestrator refuses for its token gives up every frozen command. The next one, with the right token, can't thaw a healthy `once` command, and fails.

- **Found by** a model.
- **How it showed.** A `resume` that the orchestrator refuses for its token gives up every frozen command. The next one, with
  the right token, can't thaw a healthy `once` command, and fails.
- **Likely cause.** any end of a root spends every token, also those that it only inherited
  (crates/core/src/coordinator/ending.rs, `shut_down`). This root never reached the orchestrator, so it can't even end the
  frozen process.
- **Elsewhere.** any other slip that ends a `resume` before it has started anything, such as a wrong `--orchestrator` key or
  `--listen`.
- **Tried.** Nothing yet.
- **A fix to try.** try the orchestrator before the run is taken up. Or keep the tokens when a root ends, without a cancel or
  `finally`, before it has had an engine.
- **Test.** `checks/open-bugs/tests/wrong-token-resume-kills-frozen`, which is expected to fail.
