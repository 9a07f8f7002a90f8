# upload-widens-parent-mode

Status: fixed

- **Found by** a model, testing the fix of `upload-parent-blocks-output`.
- **How it showed.** With `--upload tree/src`, a read-only `tree` got mode 755 at the service, and a glob passed that on.
- **Cause.** That fix added `u+rwx` whether or not an output went there.
- **Fix.** It is undone.
- **Test.** checks/cases/upload-widens-parent-mode.
- **Cost.** `upload-parent-blocks-output` is open.
