# replaced-root-spoils-checkpoint

Status: fixed

- **Found by:** a model.
- **How it showed:** A killed root's last write of a checkpoint's manifest reaches the bucket late, after its successor has
  saved a newer checkpoint. That one is then lost, and the command starts from nothing.
- **Cause:** Every root overwrote the one `manifest`.
- **Fix:** In a bucket, manifests are named by the root's incarnation and a count, and the highest holds. A root that sees a
  later one's manifest removes nothing of that step. A folder keeps its one `manifest`, which a restored backup overwrites.
  `late-removal-spoils-checkpoint` is left.
- **Test:** `an_attempt_goes_on_saving_at_the_next_root_and_the_replaced_one_spoils_nothing`
  (crates/engine/src/root/checkpoints/mod.rs). `checks/cases/restored-state-keeps-checkpoint`.
- **Cost:** One more listing for each save and each start. In a bucket, 0.3.0 doesn't find the checkpoints of this release,
  which does find those of 0.3.0.
