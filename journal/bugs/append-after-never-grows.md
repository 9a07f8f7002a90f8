# append-after-never-grows

Status: fixed

- **Found by:** a model, testing a record of random runs. A model worked on the fix.
- **How it showed:** `append(after: [x])` showed nothing of a `live` command until that ended.
- **Cause:** `after:` holds back the stream's end, and nothing of it may be acknowledged before.
- **Fix:** Behind an endless source the sink starts late instead, and its blocks are stored as in
  [live-output-held-by-command-value](live-output-held-by-command-value.md).
- **Test:** The same.
- **Cost:** The same.
