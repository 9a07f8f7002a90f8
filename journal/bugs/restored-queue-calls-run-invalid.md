# restored-queue-calls-run-invalid

Status: fixed

- **Found by:** a model, testing operations.
- **How it showed:** With `s3://` state, a run that was queued in a restored backup and had begun since ended as `invalid`,
  without its `finally`.
- **Cause:** Only a local folder showed that a row was out of date.
- **Fix:** Before the first start of a run that was submitted before this service started, the store is asked whether it has
  a state.
- **Test:** `a_run_that_only_the_store_knows_to_have_begun_is_carried_on_or_wound_up`
  (crates/cli/tests/service/restoring.rs).
- **Cost:** A listing for each such run. Speed not measured.
