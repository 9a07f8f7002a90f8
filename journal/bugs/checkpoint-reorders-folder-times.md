# checkpoint-reorders-folder-times

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Kept folder checkpoints come back with the newest dated oldest. A command that resumes from `ls -t |
  head -1` repeats steps whose output it has been credited with, with exit 0.
- **Likely cause.** the snapshot makes each folder anew and copies only its mode (crates/checkpoints/src/snapshot.rs:118).
  The checkpoint's own is made first, and the earlier ones 50 ms later, so the order is reversed.
- **Elsewhere.** every kept folder loses the time that the command gave it, so `touch -d` followed by `tar(times: true)`
  gives other bytes after a loss. `move_into` (packing.rs:76) doesn't restore the times of folders that it joins.
- **Tried.** Nothing yet.
- **A fix to try.** give each folder of the snapshot its original's time once it is filled, and again after `move_into`.
- **Test.** `checks/open-bugs/tests/checkpoint-reorders-folder-times`, which is expected to fail.
