# s3-taken-object-revokes-commit

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A reader took objects away as they appeared, and the root died before the rest had. `resume` ran the
  command again, and the reader got files of two attempts.
- **Cause:** An upload that was completed and taken looks like one that the store has dropped.
- **Fix:** Each completion is journalled and synced as it is answered. For a root that dies before that sync, see
  [s3-taken-object-mixes-attempts](s3-taken-object-mixes-attempts.md).
- **Test:** `objects_that_were_taken_away_are_not_made_again` (crates/cli/tests/runs/transfers/completions.rs).
- **Cost:** A journal entry for each object, and a sync that completions share. With the state in a store each sync is a put:
  1,500 small objects on SeaweedFS took 283 puts of state, against 6 on 7c2986b. Each put covers all that was answered during
  the one before, so fewer would need a pause, in which a death makes more objects again.
