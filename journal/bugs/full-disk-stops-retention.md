# full-disk-stops-retention

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** On a full disk no run could expire, end or be cancelled, so nothing was ever freed.
- **Cause:** Each needs the database's log to grow, and that log was cut to nothing after each expiry.
- **Fix:** The log is padded to 6 MiB with zeros after each cut. Ballast that is removed in need was not chosen, since a
  running root would take its room first. Another program can still take the room between a cut and the padding, and a
  copy-on-write file system reserves nothing this way.
- **Test:** `runs_end_and_expire_on_a_full_disk` (crates/cli/tests/service/interruptions.rs).
- **Cost:** 6 MiB are written after each expiry, and each success that had secrets; speed not measured.
