# large-output-wedges-service

Status: fixed

- **Found by:** a model, testing the operator's tools.
- **How it showed:** One run whose output was larger than the service's disk stopped all others for good, and its cancel never
  ended.
- **Cause:** A root that ended kept all that it had staged, acknowledged or not, so the disk stayed full.
- **Fix:** A service's root that has met its full disk cuts its staging files back to what is acknowledged, as a power loss
  might. The service can then see that the run never fits.
- **Test:** `a_run_whose_output_can_never_fit_ends_and_frees_the_disk` (crates/cli/tests/service/interruptions.rs).
- **Cost:** The next root makes those bytes again.
