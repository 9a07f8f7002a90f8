# key-revives-cancelled-run

Status: fixed

- **Found by** a model, testing restores of the replicas' database.
- **How it showed.** A run is cancelled in the queue, and a restore then forgets it. The same `submit --key` brings it back under
  its id but without its cancel, so it starts its `once` deployment and succeeds.
- **Cause.** The returning run got a new `queued_at`, which passed for a resume since the cancel.
- **Fix.** It gets the `queued_at` that the note of its cancel holds.
- **Test.** `a_run_that_its_key_brings_back_is_still_cancelled` (crates/cli/tests/service/forgotten.rs).
- **Cost.** One more read of the store for a returning run.
