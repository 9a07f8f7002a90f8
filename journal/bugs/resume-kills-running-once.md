# resume-kills-running-once

Status: fixed

- **Found by:** a model, testing a record of random runs. A model worked on the fix.
- **How it showed:** After `resume`, a reader whose engine came late sent an `each` back, which killed a `once` command
  that had just started.
- **Cause:** As in [known-once-stopped-by-replay](known-once-stopped-by-replay.md).
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
