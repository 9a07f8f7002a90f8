# quick-rotated-checkpoints-unsaved

Status: open
Part: 3

- **Found by** a model, testing the fix of [checkpoint-pointer-replaces-data](checkpoint-pointer-replaces-data.md).
- **How it showed.** A command makes checkpoint folders faster than its engine takes a snapshot, and removes all but its last
  eight or fewer. Hardly any is saved, and nothing says so: 2 of 800, where 0.3.0 saved 136.
- **Promise.** SPOT-1.
- **Likely cause.** The removal of an earlier match sets `Snapshot::may_be_mixed`, and `Taker::take`
  (crates/commands/src/attempt/checkpoint/taking.rs) then drops each snapshot that another rename has followed.
- **Test.** `checks/open-bugs/tests/quick-rotated-checkpoints-unsaved`, which is expected to fail.
