# late-removal-spoils-checkpoint

Status: fixed

- **Found by:** a model, testing the fix of [replaced-root-spoils-checkpoint](replaced-root-spoils-checkpoint.md).
- **How it showed:** A killed root's removal of an old checkpoint reaches the bucket late, after its successor has saved one that
  has a part with the same bytes. That one is then damaged, and the command starts from nothing.
- **Cause:** Packs were named by their hashes alone, so a name could be used again while its removal was on the way.
- **Fix:** In a bucket, a pack's name starts with its root's incarnation and a count, as a manifest's does. Those of 0.3.0 are
  still read.
- **Test:** `a_removal_that_arrives_late_spares_a_later_pack_with_the_same_bytes` (crates/engine/src/root/checkpoints/mod.rs).
- **Cost:** One more listing when a checkpoint is brought back.
