# large-push-hook-refused

Status: fixed
Class: C
Group: 5

- **Found by** a model.
- **How it showed.** A hook of over 4 MiB got 413.
- **Cause.** It had the limit of other requests.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). It may have 25 MiB, and a large one takes several of the places for hooks.
- **Test.** `crates/cli/tests/service/pipelines/starts.rs`.
