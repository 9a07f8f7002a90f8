# stdout-repeats-in-shared-log

Status: fixed

- **Found by:** a model.
- **How it showed:** A run prints with `>> log 2>&1`, as under cron or nohup, and its root is killed while it syncs that file.
  `resume` into the same file prints those lines again, with exit 0.
- **Cause:** A root worked out the stream's place in the file only once, though others' bytes move it.
- **Fix:** It looks before and after each write, and the file's label names that one write. If the next line is in the file, but
  not at that place, `resume` asks for `--stdout-offset`.
- **Test:** `checks/cases/stdout-repeats-in-shared-log`.
- **Cost:** A sync of the journal for each write that follows another writer's. Speed not measured.
