# late-removal-spoils-checkpoint

Status: open
Part: 1

- **Found by** a model, testing the fix of [replaced-root-spoils-checkpoint](replaced-root-spoils-checkpoint.md).
- **How it showed.** A killed root's removal of an old checkpoint reaches the bucket late, after its successor has saved one
  that has a part with the same bytes. That one is then damaged, and the command starts from nothing.
- **Promise.** SPOT-1.
- **Likely cause.** Packs are named by their hashes alone, so nothing fences `remove_unnamed` in
  crates/engine/src/root/checkpoints/mod.rs.
- **Test.** `checks/open-bugs/tests/late-removal-spoils-checkpoint`, which is expected to fail.
