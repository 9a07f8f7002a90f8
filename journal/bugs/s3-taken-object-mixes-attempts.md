# s3-taken-object-mixes-attempts

Status: fixed

- **Found by:** a model, from a gap that the fix of [s3-taken-object-revokes-commit](s3-taken-object-revokes-commit.md) left.
- **How it showed:** A root died before it had noted a completion, and a reader took that object away. `resume` ran the command
  again, and the reader got files of two attempts, with exit 0.
- **Cause:** An upload that had gone with no object in its place was taken to have been dropped by the store.
- **Fix:** Such an object may have appeared, so the replay must give the same bytes for it, or the run ends as `diverged`. That
  is waived once a live root of the run has seen the store drop an upload at its completion. The same bytes are written again,
  which is [s3-taken-object-made-twice](s3-taken-object-made-twice.md).
- **Test:** `an_object_that_may_have_been_taken_as_its_root_died_is_not_made_with_other_bytes`
  (crates/cli/tests/runs/transfers/completions.rs).
- **Cost:** If a root ends during a completion, the store then drops that upload, and the step doesn't repeat and wasn't
  settled, a new run is needed.
