# page-log-slides

Status: fixed

- **Found by** a model, in Chromium.
- **How it showed.** A growing log moved on after you scrolled up.
- **Cause.** The last 1,000 lines were always the ones drawn.
- **Fix.** The first line stays while the view isn't at its end.
- **Test.** "a log that grows stays where it was scrolled to" (crates/service/web/tests/explanations.js).
- **Cost.** None measured.
