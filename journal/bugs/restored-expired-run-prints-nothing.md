# restored-expired-run-prints-nothing

Status: fixed

- **Found by:** a model, testing restores of the database of replicas.
- **How it showed:** A run succeeds and expires, and the database is then restored from a backup that still has it. `GET stdout`
  of that succeeded run now gives an empty 200, and `outputs` a 200 with a cut archive, where both should give 409. `submit`
  notices, and exits with 1.
- **Cause:** An expiry removed the reports and left the ending, so they looked like those of a run that had printed nothing.
- **Fix:** The expiry of a run that has succeeded is noted in its state first. `stdout` and `outputs` give 409 if they would
  come from such a state.
- **Test:** `a_run_that_has_expired_since_its_backup_gives_no_empty_output` (crates/cli/tests/service/hindsight.rs).
- **Cost:** A read and a write more for each expiry, and a read for each such request.
