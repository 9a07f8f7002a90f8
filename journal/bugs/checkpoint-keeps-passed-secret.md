# checkpoint-keeps-passed-secret

Status: fixed

- **Found by** a model, testing the fix of [stderr-keeps-passed-secret](stderr-keeps-passed-secret.md).
- **How it showed.** A secret that another command had passed on was saved in a checkpoint's copy of `stderr`.
- **Cause.** That copy was masked only for commands with secrets of their own.
- **Fix.** It is masked if the run has any.
- **Test.** `checks/cases/checkpoint-keeps-passed-secret`.
- **Cost.** Not measured.
