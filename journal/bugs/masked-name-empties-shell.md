# masked-name-empties-shell

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A run's secret, here a test database's password, is also in the name of one file. The mask overwrites
  that in the saved archive's header, and so spoils its checksum. `offshoot shell` then lacks that file and all that were
  packed after it.
- **Likely cause.** crates/engine/src/root/logs/attachments.rs:169 masks the tar archive as plain bytes, headers included,
  and unpacking stops at the first bad header.
- **Elsewhere.** a secret such as `0000` is in every header.
- **Tried.** Nothing yet.
- **A fix to try.** mask entry by entry, and compute each header's checksum afterwards.
- **Test.** `checks/open-bugs/tests/masked-name-empties-shell`, which is expected to fail.
