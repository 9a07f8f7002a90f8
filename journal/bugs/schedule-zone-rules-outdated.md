# schedule-zone-rules-outdated

Status: fixed
Class: C
Group: 5

- **Found by** a model.
- **How it showed.** Schedules in Vancouver and Casablanca were an hour off.
- **Cause.** The rules were built in, and from 2025.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). `jiff` reads the machine's rules, and has newer ones behind them.
- **Test.** The tests of `crates/pipelines/src/schedule.rs`.
