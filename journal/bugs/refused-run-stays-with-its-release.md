# refused-run-stays-with-its-release

Status: fixed

- **Found by** a model, building [the rule for older releases](../rule-older-releases.md).
- **How it showed.** A service without `--releases` refused an earlier release's run, and advised that release. Once it had
  that release's program, `resume` was still refused.
- **Cause.** The run was taken into the service's own release before its root looked at it.
- **Fix.** A root that refuses a run says so in its ending, and the service gives the run back to its release.
- **Test.** `checks/cases/refused-run-stays-with-its-release`.
