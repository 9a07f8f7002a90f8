# parent-output-expires-unfetched

Status: fixed

- **Found by:** a model, testing the service's clients.
- **How it showed:** A run in a folder of its own is given `out=../dist`. It succeeds, and its output counts as one outside
  its folder, which is to be left. But it lies in `runs/ID`, so no download has it, and retention deletes the only copy.
- **Cause:** Retention removes all of `runs/ID`, but looked for outputs only in `runs/ID/work`.
- **Fix:** A run with an output elsewhere in `runs/ID` counts as unfetched.
- **Test:** `checks/cases/parent-output-expires-unfetched`.
- **Cost:** It stays until `--keep-unfetched-for`.
