# page-times-omit-waits

Status: fixed

- **Found by** a model, in Chromium.
- **How it showed.** A run's time left out all before an approval. If it was cancelled as it waited, the wait passed for time in
  the queue.
- **Cause.** Waking a run resets `started_at`, and that cancel reset it without `queued_at`.
- **Fix.** A run that has joined the queue again is timed from its submission, and the cancel resets both.
- **Test.** "the time of a run that is cancelled as it waits for an approval" (crates/service/web/tests/orders.js).
- **Cost.** None measured.
