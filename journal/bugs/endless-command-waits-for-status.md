# endless-command-waits-for-status

Status: fixed

- **Found by** a model, before the change that caused it was released.
- **How it showed.** On a scratch disk without its reserve, a `check: false` command that printed a line and ran on was never stopped by `first()`. The run hung.
- **Fix.** Output waits a minute for the status, or as long as the command's `timeout` allows. Then the run is `over_limit`.
- **Test.** `checks/cases/endless-command-waits-for-status`.
