# coarse-disk-saves-secret-files

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** On a scratch disk that keeps whole seconds, what a failed command made from its secret in its first
  second is saved for `shell`.
- **Likely cause.** crates/commands/src/attempt/remains.rs:29,54-58,180 compares a file's time of change with the system's
  clock, less 11 ms. blobs/src/scan.rs:21 does allow for such disks.
- **Elsewhere.** a network disk whose server's clock is behind would do the same (read). Also
  commands/src/attempt/shared.rs:20, and `coarse-disk-stale-build`.
- **Tried.** Nothing yet.
- **A fix to try.** take the moment from the disk itself, by writing a file there, and count a tie as changed.
- **Test.** `checks/open-bugs/tests/coarse-disk-saves-secret-files`, which is expected to fail.
