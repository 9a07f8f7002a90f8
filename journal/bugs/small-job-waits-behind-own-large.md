# small-job-waits-behind-own-large

Status: fixed

- **Found by** a model.
- **How it showed.** A job of one core waited beside four free ones, behind its run's job of eight.
- **Cause.** That of [own-large-step-blocks-pinned-run](own-large-step-blocks-pinned-run.md).
- **Fix.** The same. See [the rule](../rule-deadlines.md).
- **Test.** The same.
