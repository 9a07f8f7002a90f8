# checkpoint-unread-keep-dead-end

Status: fixed

- **Found by:** a model.
- **How it showed:** A command has `checkpoint` and `keep`, and only its `stdout` is read. After one lost engine its kept files
  don't come back, but `keep` still requires them. The run fails, and so does every `resume`.
- **Cause:** Kept files were saved only if they were read, but were required in either case.
- **Fix:** They are always saved.
- **Test:** `kept_files_come_back_although_nothing_reads_them` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** Their room in the state.
