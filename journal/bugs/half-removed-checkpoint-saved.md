# half-removed-checkpoint-saved

Status: fixed

- **Found by:** a model.
- **How it showed:** An engine that hears late of a folder checkpoint links it while the command is removing it, and saves the
  rest as whole. The next attempt carries on from that part, with exit 0.
- **Cause:** A folder was compared only with how it was at the engine's first look.
- **Fix:** It is passed over if anything in it was modified after the rename, which is dated by its own time of change and its
  parent's.
- **Test:** `what_has_changed_before_a_late_engine_looks_is_passed_over` (crates/checkpoints/tests/round_trip.rs).
- **Cost:** A folder that gets another file just after its rename is now never saved.

[The rule for checkpoints](../rule-checkpoints.md) has since replaced that fix and its test.
