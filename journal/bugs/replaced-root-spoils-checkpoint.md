# replaced-root-spoils-checkpoint

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A killed root's last write of a checkpoint's manifest reaches the bucket late, after its successor has
  saved a newer checkpoint. That one is then lost, and the command starts from nothing.
- **Likely cause.** crates/engine/src/root/checkpoints/mod.rs:103 overwrites one `manifest` with no fence. The successor has
  by then removed the packs that the old one names. A woken root would go on to remove packs too (:105).
- **Elsewhere.** `retire` and `clear` there remove with no fence.
- **Tried.** Nothing yet.
- **A fix to try.** name manifests by the root's incarnation and a count, and read the highest.
- **Mind.** proxy.py holds the PUT whose path has `/checkpoints` and `manifest`. Keep both words in the new names.
- **Test.** `checks/open-bugs/tests/replaced-root-spoils-checkpoint`, which is expected to fail.
