# page-steps-mix-attempts

Status: fixed

- **Found by:** a model, testing the page in Chromium. A model worked on the fix.
- **How it showed:** One attempt's log ended with another's steps.
- **Cause:** Each of a command's `steps` counted its own attempts, and the page took the nearest number.
- **Fix:** All steps are logged under their command's attempt, and the page takes only that.
- **Test:** "each attempt shows its own steps and no other's" (crates/service/web/tests/browser.js).
- **Cost:** Logs that earlier releases wrote keep their numbers.
