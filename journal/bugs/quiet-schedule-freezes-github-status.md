# quiet-schedule-freezes-github-status

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** At a mock of GitHub, a failed scheduled run left the commit green.
- **Cause.** GitHub takes 1,000 statuses for a commit and a context.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). There, a schedule posts only an ending that differs. The 981st status of any name is an error that says so.
- **Test.** The tests of `crates/pipelines/src/board.rs`.
