# moved-file-counts-twice

Status: fixed
Class: B
Group: 20

- **Found by** a model.
- **How it showed.** `disk` is measured by a walk of the command's folders. A file that is moved meanwhile counts twice, and
  that one reading ends the run as `over_limit`, though the command never had over two thirds of its `disk`.
- **Likely cause.** crates/os/src/supervise/disk_use.rs:7 adds up names as it meets them, and
  crates/commands/src/attempt/meter.rs:125 acts on one reading.
- **Elsewhere.** A whole tree that is moved from `TMPDIR` to the working folder, or a file whose other hard link is removed
  during the walk (read).
- **Fix.** An excess is measured again by two walks, and only the inodes that both find count. Those were all there at once.
- **Test.** `checks/cases/moved-file-counts-twice`.
