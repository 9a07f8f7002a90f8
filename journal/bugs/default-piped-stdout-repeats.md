# default-piped-stdout-repeats

Status: fixed

- **Found by:** a model. A model worked on the fix.
- **How it showed:** After a kill and `resume`, a pipe got 28 KB twice.
- **Cause:** A write of 64 KiB waited for the reader with a part of it already in the pipe, and was journalled only once it had ended.
- **Fix:** No write waits. The printer polls for room, journals that it is writing, writes pieces of `PIPE_BUF` while there is room, and
  journals the count. Those entries aren't synced, so they are trusted only on the same boot and a local disk. After 0.2 s without
  printing, or at an orderly end, the count is synced and holds anywhere. In doubt, `resume` asks for `--stdout-offset`.
- **Weighed, not built:** `O_NONBLOCK` would change the pipe for every process that shares it. A sync for each write would hold a
  pipe to 64 KiB a sync. A journal entry for each piece narrows the doubt, but no order of a write and its entry removes it.
- **Test:** crates/cli/tests/runs/saving/piping.rs, and `checks/cases/default-piped-stdout-repeats`.
