# page-path-lost-to-finally

Status: fixed

- **Found by** a model, in Chromium.
- **How it showed.** The critical path of a run with `finally` had only that.
- **Cause.** `finally` waits for all of `main`, which no connection shows.
- **Fix.** The path goes on to what ended last in `main`.
- **Test.** "the critical path goes on from `finally`" (crates/service/web/tests/explanations.js).
- **Cost.** None measured.
