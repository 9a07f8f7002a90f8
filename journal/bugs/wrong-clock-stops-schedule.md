# wrong-clock-stops-schedule

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A clock that had been a year ahead silenced the schedule for a year.
- **Cause.** A noted time that lay ahead was trusted.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). The note follows the database's clock back, and a branch skips only the very time that it last had.
- **Test.** The simulator in `crates/pipelines/tests`.
