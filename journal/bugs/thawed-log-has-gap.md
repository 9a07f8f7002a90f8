# thawed-log-has-gap

Status: fixed

- **Found by:** a model, losing and pausing a replica's machine while commands on hosts logged ten lines a second.
- **How it showed:** 9 of 12 runs succeeded with one or two lines missing between a command's attempt and its thaw. `stdout` was whole.
- **Cause:** A root confirms a piece of log once that is on its own disk, and sends it to the bucket up to a second later. The engine
  kept only the unconfirmed piece. A command that starts again prints those lines again, but a thawed one doesn't.
- **Fix:** A receipt has the offset and checksum of the log's last record. The tape keeps its last pieces with their receipts, in memory:
  256 KiB at most, and a 32nd of the stream buffer for all tapes. On a thaw it sends them, and the root adds those after the last whose
  record its log has. If the log also lacks the last piece that was dropped, it gets a note. The root's mask reads all that was kept,
  and the first 4 KiB after a gap go only to the mask.
- **Not chosen:** Confirming only what the bucket has would hold each command to one piece for each round trip. An offset in the
  command's own output can't be found in the log, since masks and `--log-limit` change lengths.
- **Limits:** If the receipt for the restored pieces is lost too, the next thaw logs them twice. Files that a command attached aren't
  restored. The simulator has no log file, so its receipts are empty and it restores nothing.
- **Test:** `checks/cases/thawed-log-has-gap`, and `a_thaw_restores_what_the_log_has_lost` and the test after it, in
  `crates/cli/tests/runs/faults/dormancy.rs`.
