# unreadable-folder-cant-sync

Status: fixed

- **Found by:** a model, saving archives with odd modes. 0.2.0 has it too.
- **How it shows:** For a user other than root, `write_files` fails with "can't sync" at a folder of mode 300 or 000 that holds a file.
- **Cause:** A folder gets its mode as it is left, and is opened to be synced only at the end of the commit.
- **Fix:** Such a folder, and each below it, is opened while it is entered, and synced through that descriptor once it is left. Syncing
  the whole disk instead works only on some of Linux's file systems.
- **Test:** `folders_that_their_owner_may_not_read_are_saved`, in `crates/cli/tests/runs/saving/sinks.rs`.
