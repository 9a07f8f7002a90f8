# stdout-repeats-in-shared-log

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A run prints with `>> log 2>&1`, as under cron or nohup, and its root is killed while it syncs that
  file. `resume` into the same file prints those lines again, with exit 0.
- **Likely cause.** (read) crates/storage/src/sinks/printer.rs, `UsersFile::prepare`, works out `shift` once for each root.
  After foreign bytes, `Earlier::confirm` (printed_file.rs) compares the doubtful block with the wrong part of the file. The
  fix of stdout-repeats-after-other-line covers only bytes that are added after the kill.
- **Tried.** Nothing yet.
- **A fix to try.** look at the file's size before each write, and renew the label and `PrintingTo` if the shift has moved.
  Another writer can still come between that look and the write, so take the true place from the descriptor's position
  afterwards, and in doubt ask for `--stdout-offset`.
- **Test.** `checks/open-bugs/tests/stdout-repeats-in-shared-log`, which is expected to fail.
