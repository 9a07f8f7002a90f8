# long-secret-fills-memory

Status: fixed

- **Found by:** a model, testing the fix of changed-secret-unmasked.
- **How it showed:** A secret of one line of 64,000 bytes took a root from 96 to 365 MB. With a short one, saving 150 MiB took
  1.3 s of CPU instead of 0.2 s. Both are single runs of a debug build.
- **Cause:** The search through saved outputs had a table row for each byte of each form, and couldn't use vector instructions.
- **Fix:** It looks for the first 16 bytes of each form, and compares the rest. The same runs take 99 MB and 0.3 s.
- **Test:** `a_long_secret_needs_no_large_searcher` (crates/storage/src/sightings.rs).
- **Cost:** None.

[The rule for secrets](../rule-secrets.md) has since replaced that fix and its test.
