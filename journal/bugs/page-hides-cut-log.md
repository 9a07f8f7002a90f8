# page-hides-cut-log

Status: fixed

- **Found by** a model, in Chromium.
- **How it showed.** A search found nothing, and the heading didn't say that part of the log was left out.
- **Cause.** The page knew only the note of `--log-limit`.
- **Fix.** It also knows those of a failed command's stdout and of a lost root.
- **Test.** "a log says that the middle of a failed command's stdout is left out" (crates/service/web/tests/explanations.js).
- **Cost.** None measured.
