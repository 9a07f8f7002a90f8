# page-resume-shows-old-log

Status: fixed

- **Found by:** a model, testing the page in Chromium. A model worked on the fix.
- **How it showed:** After a resume, "succeeded" stood above the earlier root's error.
- **Cause:** Events count attempts from 1 under each root, and the log carries on.
- **Fix:** `command_started` has `log_attempt` where the two differ.
- **Test:** "a resumed command's log is that of the attempt in the title, and the totals are of all roots"
  (crates/service/web/tests/browser.js).
- **Cost:** One optional field in events.
