# unreadable-folder-cant-sync

Status: open

- **Found by:** a model, saving archives with odd modes. 0.2.0 has it too.
- **How it shows:** For a user other than root, `write_files` fails with "can't sync" at a folder of mode 300 or 000 that holds a file.
- **Cause:** A folder gets its mode as it is left, and is opened to be synced only at the end of the commit.
- **Tried:** Nothing. It would have to be synced through a descriptor that was opened before it got its mode.
- **Test:** `checks/open-bugs/tests/unreadable-folder-cant-sync`, which is expected to fail.
