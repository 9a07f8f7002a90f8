# output-waits-for-other-reader

Status: open
Class: C
Group: 23
Summary: A build succeeds, and is both saved and given to a long test. If it gave over 5 MB for each second that it ran, its output doesn't appear while the test runs, nor after the test has failed.

- **Found by** a model.
- **How it showed.** A build succeeds, and is both saved and given to a long test. If it gave over 5 MB for each second that
  it ran, its output doesn't appear while the test runs, nor after the test has failed.
- **Likely cause.** the sink and the other reader are one group until the command is settled. The plan makes that copy
  *needed* only where the sink's result is used (crates/core/src/plan/settling.rs), and a *spare* one is made only below the
  rate (execution/copies.rs). The manual's section on settling implies this, and contradicts its own rule.
- **Elsewhere.** in an `each` with `after` whose items save their own files, the wait runs down the chain of followers. With
  six items of 50 MB, none of the first five was saved when the sixth failed. With 7,000 quick items, 6,995 outputs appeared
  only at the very end.
- **Tried.** Nothing yet.
- **A fix to try.** make the copy whenever a finished command feeds a sink and its group is still open after a second. Or
  change the rule in the manual, and have `status` name the step that the output waits for.
- **Test.** `checks/open-bugs/tests/output-waits-for-other-reader`, which is expected to fail.
