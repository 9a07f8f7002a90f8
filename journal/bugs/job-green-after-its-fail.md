# job-green-after-its-fail

Status: fixed

- **Found by** a model, trying pipelines against Gitea.
- **How it showed.** A job ran a command, compared its output with a limit and called `fail`. The run's status was red and named that job, whose own status stayed green.
- **Cause.** A job's status went only by its commands' events.
- **Fix.** A job that has a `fail` is green only with the whole run, and the job of the step that `run_finished` names is red. [One case is left](job-green-before-its-last-steps.md).
- **Test.** `pipelines::a_job_whose_commands_succeed_is_not_green_if_another_of_its_steps_fails`, in `crates/cli/tests/service`.
