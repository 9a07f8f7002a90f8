# retention-empties-mounted-folder

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** Retention emptied a folder that was mounted below an expired run.
- **Cause:** That of [cleanup-empties-mounted-folder](cleanup-empties-mounted-folder.md).
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
