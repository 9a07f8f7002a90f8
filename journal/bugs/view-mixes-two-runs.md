# view-mixes-two-runs

Status: fixed

- **Found by:** a model, testing the page in Chromium. A model worked on the fix.
- **How it showed:** `view` showed a new run's status above the old one's steps.
- **Cause:** The page kept its offset in the events.
- **Fix:** It starts afresh when the run's first event changes.
- **Test:** "view starts afresh when its folder holds another run" (crates/service/web/tests/browser.js).
- **Cost:** None; speed not measured.
