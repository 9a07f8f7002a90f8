# expired-upload-given-again

Status: fixed

- **Found by:** a model, aborting uploads under runs on SeaweedFS and MinIO. It was in no release.
- **How it showed:** One clean-up of uploads failed the run at once: `its uploads have expired or been aborted each time`.
  That was 3 of 184 runs with random faults, and both of two aimed runs with the sink on another engine.
- **Cause:** A sink that found a loss dropped the locators on its own engine only. The engine before it still had those that
  weren't confirmed, and sent them again each time. Losses were also counted over a whole run, so a fourth ended a long one.
- **Fix:** The sink's next seek says that uploads have expired. Each engine on the way drops its locators and passes that on.
  The count starts anew whenever the sink gets further.
- **Test:** `no_engine_on_the_way_gives_the_sink_an_expired_upload_again` and `a_sink_that_gets_further_bears_any_number_of_losses`
  (crates/cli/tests/runs/transfers/staging.rs).
