# default-retention-deletes-outputs

Status: fixed

- **Found by:** a model, testing the service. A model worked on the fix.
- **How it showed:** An acknowledged output in a run's own folder was deleted after `--keep-for`, although nobody had
  fetched it.
- **Cause:** The folder expired with the run.
- **Fix:** Such a run is kept until a download of it has been sent whole.
- **Test:** `a_run_whose_own_folder_has_outputs_expires_only_once_they_are_fetched` (crates/cli/tests/service/endings.rs).
- **Cost:** Outputs that nobody wants stay. `offshoot_runs_unfetched` counts them, and `--keep-unfetched-for` gives them up.
