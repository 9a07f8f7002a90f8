# rotated-token-readable

Status: fixed

- **Found by:** a model.
- **How it showed:** The token file of an agent that runs as root is replaced by a rename. A command that keeps reading that
  path gets the token before the file is covered again.
- **Cause:** A rename detaches a file's cover, which was put back up to 50 ms later.
- **Fix:** A folder that holds only the token is covered whole. Otherwise no cover can outlast a rename, and the agent says so
  as it starts, as SEC-8 promises.
- **Test:** `checks/cases/rotated-token-readable`.
- **Cost:** Files that are later put in that folder are hidden from commands too.
