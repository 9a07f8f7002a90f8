# move-drops-checkpoints

Status: fixed

- **Found by:** a model.
- **How it showed:** Moving a queue to replicas leaves commands' saved checkpoints behind, so a long command starts again from
  nothing.
- **Cause:** The move copied only the journal, the ledger and the data.
- **Fix:** It also copies checkpoints, and the notes that `--reuse` needs.
- **Test:** `checks/cases/move-drops-checkpoints`.
- **Cost:** None.
