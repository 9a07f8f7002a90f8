# s3-taken-object-mixes-attempts

Status: fixed

- **Found by:** a model, from a gap that the fix of [s3-taken-object-revokes-commit](s3-taken-object-revokes-commit.md) left.
- **How it showed:** A root died before it had noted a completion, and a reader took that object away. `resume` ran the command
  again, and the reader got files of two attempts, with exit 0.
- **Cause:** An upload that had gone with no object in its place was taken to have been dropped by the store.
- **Fix:** Such an object may have appeared, so `resume` asks before it makes that again: [the rule](../rule-objects.md). Up to 0.5.0 the replay had to give the same bytes.
- **Test:** `an_object_that_may_have_been_taken_is_not_made_again_unasked_and_may_yet_turn_up`
  (crates/cli/tests/runs/transfers/taken_objects.rs).
