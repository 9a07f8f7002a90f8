# s3-removed-state-revives-root

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A paused root is replaced, its run succeeds, and the s3:// state is cleared away. When it wakes it deploys
  again, and overwrites a later run's object.
- **Cause:** A free number in the series passed for proof that no other root had come.
- **Fix:** A root also reads its own newest object back: after each save, before one that follows a pause, and whenever it asks
  who owns the run.
- **Test:** `a_root_whose_state_has_been_cleared_away_acknowledges_nothing` (crates/storage/tests/remote/proofs.rs).
- **Cost:** One or two more round trips for each save, and one for each question.
