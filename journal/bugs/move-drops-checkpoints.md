# move-drops-checkpoints

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Moving a queue to replicas leaves commands' saved checkpoints behind, so a long command starts again
  from nothing.
- **Likely cause.** crates/storage/src/copying.rs:17 copies only `DATA`, `LEDGER` and `JOURNAL`, and queue/moving.rs:148-150
  adds only options and approvals.
- **Elsewhere.** `finished-1` isn't copied either, so `--reuse` of a moved run takes nothing.
- **Tried.** Nothing yet.
- **A fix to try.** copy the checkpoints too, and have the move account for every one of `STATE_NAMES`.
- **Test.** `checks/open-bugs/tests/move-drops-checkpoints`, which is expected to fail.
