# synchronous-failover-loses-run

Status: fixed

- **Found by:** a model.
- **How it showed:** With synchronous replication, which the manual advises against this loss, a fail-over still loses an
  accepted run.
- **Cause:** A repeat was answered from a read, which can show a commit that no standby has. The warning of a cancelled wait
  was dropped.
- **Fix:** A repeated submission, a cancel and a resume are answered only after a commit that writes something. That warning
  counts as an unknown outcome.
- **Test:** `nothing_is_confirmed_that_no_standby_has` (crates/cli/tests/service/forgotten.rs).
- **Cost:** A repeat takes the writers' lock.
