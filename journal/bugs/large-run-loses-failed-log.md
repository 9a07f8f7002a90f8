# large-run-loses-failed-log

Status: fixed

- **Found by:** a model, with 1,000 shards at the service's default `--log-limit`. A model worked on the fix.
- **How it showed:** Nothing of the failed shard's log was kept, and `logs` said that it had printed nothing.
- **Cause:** The log never heard that an attempt had ended, or how. It held the ends of the 128 that printed last.
- **Fix:** It hears of each end. A running attempt's end is never dropped, and a failed one's is saved at once. Every log
  that lacks something says so itself.
- **Cost:** The last 2 KiB of a failed attempt, and those notes, are saved even past the limit. No fixed reserve could
  hold any number of failures.
- **Test:** `every_failure_keeps_its_end_however_many_run_and_fail` in crates/engine/src/root/logs/limit.rs, and
  `among_many_chatty_shards_…` in crates/cli/tests/runs/contract/logs.rs.
