# briefing-keeps-plain-secret

Status: fixed

- **Found by:** a model.
- **How it showed:** The service writes a run's submitted secrets to `briefing.json` in plain text, and only the root removes
  that file. If the root can't be started, here because the submitter's workspace was cleaned while the run was queued, they
  stay in the data folder.
- **Cause:** The secrets were in the briefing as plain text, and only the root removed that.
- **Fix:** They are encrypted there with a key for that one start, which only the root's environment has. The file is also
  removed if the root can't be started.
- **Test:** `checks/cases/briefing-keeps-plain-secret`.
- **Cost:** A run that an earlier release accepted is still briefed in plain text, since it may get a root of that release.
