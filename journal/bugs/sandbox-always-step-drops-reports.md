# sandbox-always-step-drops-reports

Status: open
Part: 1

- **Found by** a model, as what remains of [always-step-hides-first-failure](always-step-hides-first-failure.md).
- **How it showed.** In a sandbox, a failed step's `reports` are lost if the run ends while a later step of its command is
  running.
- **Cause.** A sandbox's folder is read only once no process is left in it.
- **Tried.** Nothing.
- **Test.** `checks/open-bugs/tests/sandbox-always-step-drops-reports`, which is expected to fail.
- **Cost.** None.
