# moved-run-cancel-skips-finally

Status: fixed

- **Found by:** a model.
- **How it showed:** A run that waits for an approval is moved to replicas, and so stays with its data folder's replica. If
  its cancel reaches another replica, that one winds it up without its folder, and `finally` is lost.
- **Cause:** A cancel gave the run to whichever replica had the request.
- **Fix:** A run with another home is left for that home's replica to take.
- **Test:** `checks/cases/moved-run-cancel-skips-finally`.
- **Cost:** None.
