# outage-in-restore-drops-checkpoint

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The root dies while a command's checkpoint is being fetched. The attempt gives the checkpoint up, is
  thawed by `resume`, and starts from nothing.
- **Likely cause.** crates/checkpoints/src/session.rs:58 calls every error but a full disk `Unusable`, after three tries 0.5
  s apart. The attempt counts as protected 2 s into its fetch (crates/core/src/recorder/tape.rs, `note_if_started`), so it is
  thawed with that verdict.
- **Elsewhere.** a bucket that refuses a few GETs, or one read error on the state's disk.
- **Tried.** Nothing yet.
- **A fix to try.** only `Damaged`, a missing pack or another basis makes a checkpoint unusable. On any other error, wait and
  ask again, or end the attempt as lost.
- **Test.** `checks/open-bugs/tests/outage-in-restore-drops-checkpoint`, which is expected to fail.
