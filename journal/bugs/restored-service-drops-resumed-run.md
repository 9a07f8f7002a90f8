# restored-service-drops-resumed-run

Status: fixed

- **Found by:** a model, testing the fix of `cloned-service-shares-identity`. A model fixed it.
- **How it showed:** A backup had a run as ended, and it had been resumed since. The restored service removed that resume from the
  standbys' list, so nobody took it over.
- **Cause:** An earlier list counted as known if the database had its runs, in whatever turn.
- **Fix:** The database must have reached each listed turn.
- **Test:** `a_resume_that_a_restored_service_has_forgotten_is_taken_over` (crates/cli/tests/service/standbys.rs).
- **Cost:** None; speed not measured.
