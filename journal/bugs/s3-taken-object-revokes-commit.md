# s3-taken-object-revokes-commit

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A reader took objects away as they appeared, and the root died before the rest had. `resume` ran the
  command again, and the reader got files of two attempts.
- **Cause:** An upload that was completed and taken looks like one that the store has dropped.
- **Fix:** Each completion is journalled and synced as it is answered. What remains can't be told by anyone: an object that
  is completed and taken while its root dies, before that sync, is made again.
- **Test:** `objects_that_were_taken_away_are_not_made_again` (crates/cli/tests/runs/transfers/completions.rs).
- **Cost:** A journal entry for each object, and a sync that completions share. Speed not measured.
