# page-cancels-unasked

Status: fixed

- **Found by** a model.
- **How it showed.** One click cancelled a run, and nothing said whose it was.
- **Fix.** The page asks, and the run has `cancelled_by`.
- **Test.** "a cancel is asked about…", in the browser.
