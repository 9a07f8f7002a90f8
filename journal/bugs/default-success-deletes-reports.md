# default-success-deletes-reports

Status: fixed

- **Found by** a model.
- **How it showed.** With no `--state`, a run that succeeds deletes the `reports` that it was asked to keep, even those of failed
  tests that it tolerated.
- **Cause.** They are in the state folder, which was removed whole.
- **Fix.** They stay, and their path is printed.
- **Test.** `checks/cases/default-success-deletes-reports`.
- **Cost.** They gather in `.offshoot/runs` until someone removes them.
