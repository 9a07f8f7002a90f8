# page-duplicate-shows-loser

Status: fixed

- **Found by:** a model, testing the page in Chromium. A model worked on the fix.
- **How it showed:** A race's loser was shown under the winner's outcome.
- **Cause:** The log opened at the highest number.
- **Fix:** It opens at the attempt whose outcome is in the title.
- **Test:** "the log of a race is the winner's" (crates/service/web/tests/browser.js), which adds the loser's event to a
  real run.
- **Cost:** None; speed not measured.
