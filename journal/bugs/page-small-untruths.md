# page-small-untruths

Status: fixed

- **Found by:** a model, testing the page in Chromium. A model worked on the fix.
- **How it showed:** A step that doesn't exist had "printed nothing", a cut log didn't say so, totals were the last root's,
  and a download replaced bytes.
- **Cause:** The page had no words for the first two, kept one ending, and was sent only text.
- **Fix:** It says both, sums all roots' totals, and shows the time before a resume. Lines that aren't UTF-8 also come as
  `hex`.
- **Test:** "a log says if it was cut or is of no step, and its download has the exact bytes"
  (crates/service/web/tests/browser.js).
- **Cost:** One optional field in the API.
