# quick-rotated-checkpoints-unsaved

Status: fixed

- **Found by:** a model, testing the fix of [checkpoint-pointer-replaces-data](checkpoint-pointer-replaces-data.md).
- **How it showed:** A command makes checkpoint folders faster than its engine takes a snapshot, and removes all but its last
  eight or fewer. Hardly any is saved, and nothing says so: 2 of 800, where 0.3.0 saved 136.
- **Cause:** Any removal of an earlier match put a snapshot in doubt, and every folder had to outlast its copy by 50 ms.
- **Fix:** A removal that is heard before the next rename raises no doubt. The 50 ms count from a folder's last change, so only
  the newest wait. `short-lived-checkpoints-unsaved` is left.
- **Test:** `a_folder_that_has_rested_is_taken_without_a_pause` (crates/checkpoints/tests/round_trip.rs).
- **Cost:** None known.

[The rule for checkpoints](../rule-checkpoints.md) has since replaced that fix and its test.
