# failed-tests-job-turns-green

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A job whose `try` had caught its failed command was green, and Gitea merged past it.
- **Cause.** `job_finished` counted before the failed command.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). Such a job is pending until its run ends, and red unless that succeeds. [Other caught failures](caught-step-job-turns-green.md) were mended later.
- **Test.** `crates/cli/tests/service/pipelines/statuses.rs`.
