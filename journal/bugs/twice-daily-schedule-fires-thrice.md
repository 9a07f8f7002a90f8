# twice-daily-schedule-fires-thrice

Status: fixed
Class: C
Group: 5

- **Found by** a model.
- **How it showed.** `30 2,14 * * *` fired twice at 02:30 in October, and not in March.
- **Cause.** By default, `croner` takes only a single time as fixed.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). Any with no `*` or step in its minutes and hours is.
- **Test.** The tests of `crates/pipelines/src/schedule.rs`.
