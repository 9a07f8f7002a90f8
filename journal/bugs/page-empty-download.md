# page-empty-download

Status: fixed

- **Found by** a model, in Chromium.
- **How it showed.** A run whose only output is `stdout` gave an empty archive. "Left out" stayed after a resume.
- **Cause.** The status didn't tell `stdout()` from a file of that name.
- **Fix.** It has `printed`, and the page leaves those out. The notice goes when the run starts again.
- **Test.** "a run that has only printed has nothing to download" (crates/service/web/tests/explanations.js). The notice's end
  has none.
- **Cost.** None measured.
