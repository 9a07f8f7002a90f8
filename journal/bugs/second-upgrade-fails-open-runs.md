# second-upgrade-fails-open-runs

Status: fixed
Class: B
Group: 7

- **Found by** a model.
- **How it showed.** Runs that 0.4.0 had accepted after going back failed as restored at the next upgrade.
- **Cause.** The first upgrade's seal was still in the folder.
- **Fix.** Only runs from before that seal's last renewal are in doubt.
- **Test.** `checks/cases/second-upgrade-fails-open-runs`.
