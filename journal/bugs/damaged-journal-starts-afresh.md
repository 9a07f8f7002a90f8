# damaged-journal-starts-afresh

Status: fixed

- **Found by:** a model, which recorded it in journal/service.md. A model worked on the fix.
- **How it showed:** A service took a journal that was damaged from its first byte for a power loss, and ran its steps again.
- **Cause:** A run started before its journal was synced, so the two looked alike.
- **Fix:** A served root syncs its journal before anything runs, and then leaves a note. With that note, a missing record
  fails the run. For a state that is restored whole, see [restored-state-repeats-once](restored-state-repeats-once.md).
- **Test:** `a_journal_that_is_damaged_from_its_first_byte_is_not_taken_for_a_power_loss`
  (crates/cli/tests/service/interruptions.rs).
- **Cost:** Each served run waits for a few more syncs as it starts; speed not measured.
