# sandboxed-worker-drops-late-bytes

Status: fixed

- **Found by** a model, reading its fix of [sandbox-drops-sent-bytes](sandbox-drops-sent-bytes.md).
- **How it showed.** Of 6.9 MB that a sandboxed worker had sent to a stalled receiver, 3.9 MB arrived, and the run succeeded.
- **Cause.** A retired worker's sandbox waited two minutes for the receiver, and one that ended with its engine didn't wait.
- **Fix.** Both hand the rest to the kernel, as in [sandbox-waits-for-abandoned-upload](sandbox-waits-for-abandoned-upload.md).
- **Test.** `checks/cases/sandbox-waits-for-abandoned-upload`.
- **Cost.** The same.
