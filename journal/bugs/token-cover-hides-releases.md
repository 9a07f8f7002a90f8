# token-cover-hides-releases

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** An agent that runs as root has `--token-file DIR/token --releases DIR/releases`. Its first start fails with
  "Read-only file system".
- **Cause.** `--releases` wasn't among the folders that the cover spares.
- **Fix.** It is now.
- **Test.** `checks/cases/token-cover-hides-releases`.
- **Cost.** None.
