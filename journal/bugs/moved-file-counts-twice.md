# moved-file-counts-twice

Status: open
Class: B
Group: 20
Summary: `disk` is measured by a walk of the command's folders. A file that is moved meanwhile counts twice, and that one reading ends the run as `over_limit`, though the command never had over two thirds of its `disk`.

- **Found by** a model.
- **How it showed.** `disk` is measured by a walk of the command's folders. A file that is moved meanwhile counts twice, and
  that one reading ends the run as `over_limit`, though the command never had over two thirds of its `disk`.
- **Likely cause.** crates/os/src/supervise/disk_use.rs:7 adds up names as it meets them, and
  crates/commands/src/attempt/meter.rs:125 acts on one reading.
- **Elsewhere.** A whole tree that is moved from `TMPDIR` to the working folder, or a file whose other hard link is removed
  during the walk (read).
- **Tried.** Nothing yet.
- **A fix to try.** Count each large inode once, or confirm an excess with a second walk.
- **Test.** `checks/open-bugs/tests/moved-file-counts-twice`, which is expected to fail.
