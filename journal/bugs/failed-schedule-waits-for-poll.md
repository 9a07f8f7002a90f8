# failed-schedule-waits-for-poll

Status: fixed
Class: C
Group: 5

- **Found by** a model.
- **How it showed.** After one failed try, no time fired until the next `poll`.
- **Cause.** The next time was dropped on an error.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). A poll that fails is tried again after 1 to 30 s, and each poll sees to the schedule.
- **Test.** `crates/cli/tests/service/pipelines/starts.rs`.
