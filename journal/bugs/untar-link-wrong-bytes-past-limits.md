# untar-link-wrong-bytes-past-limits

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** An archive has a file, a hard link to it, and a newer version that `tar -r` added. A filter drops the
  old version. Behind 100,000 other entries, the link gets the bytes of the newer one, with exit 0.
- **Likely cause.** crates/builtins/src/files/untar/versions.rs:14. The filter's mistakes fill the list, and later repeats
  all get version 0.
- **Elsewhere.** (read) crates/filetree/src/unpacked.rs:7 stops checking after 262,144 files.
- **Tried.** Nothing yet.
- **A fix to try.** once the list is full, still give a possible repeat a number of its own, so that a link in doubt fails.
- **Test.** `checks/open-bugs/tests/untar-link-wrong-bytes-past-limits`, which is expected to fail.
