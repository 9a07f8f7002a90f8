# always-step-hides-first-failure

Status: fixed

- **Found by** a model.
- **How it showed.** A test step fails, and its `when: "always"` step runs. Meanwhile another command fails. The first failure is
  then in no message, status or report: the run names only the later one, and the test report is lost.
- **Cause.** The failure and the reports were held until the last step had ended.
- **Fix.** Reports are also sent right after the failed step. The root hears of the failure when the next step starts, and adds it
  to the run's message and the command's event. What is left is
  [sandbox-always-step-drops-reports](sandbox-always-step-drops-reports.md).
- **Test.** `checks/cases/always-step-hides-first-failure`.
- **Cost.** Such reports are sent twice.
