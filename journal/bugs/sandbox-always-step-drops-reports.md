# sandbox-always-step-drops-reports

Status: fixed

- **Found by** a model, as what remains of [always-step-hides-first-failure](always-step-hides-first-failure.md).
- **How it showed.** In a sandbox, a failed step's `reports` are lost if the run ends while a later step of its command is
  running.
- **Cause.** A sandbox's folder was read only once no process was left in it.
- **Fix.** Reports are read after the failed step there too. Each is opened without following a link, and must be the file that
  the walk found.
- **Test.** `checks/cases/sandbox-always-step-drops-reports`.
- **Cost.** None.
