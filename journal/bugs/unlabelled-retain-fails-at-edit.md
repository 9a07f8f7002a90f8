# unlabelled-retain-fails-at-edit

Status: open
Class: C
Group: 22
Summary: On a disk without extended attributes, `sed -i` on a file that `write_files(retain:)` has shown fails the run. In 0.3.0, and on other disks, the run goes on and the file stays.

- **Found by** a model, testing the fix of `unlabelled-retain-misses-rival`.
- **How it showed.** On a disk without extended attributes, `sed -i` on a file that `write_files(retain:)` has shown fails the
  run. In 0.3.0, and on other disks, the run goes on and the file stays.
- **Promise.** OUT-18.
- **Likely cause.** `check_unlabelled` (crates/sinks/src/rolling/disk.rs) takes any new inode for another run's file.
- **Tried.** Nothing was built. `sed -i` and a rival both rename a new file into place, and there neither leaves a mark. Letting
  it pass would bring back the loss, so runs would first need a marker beside the files that they replace.
- **Test.** `checks/open-bugs/tests/unlabelled-retain-fails-at-edit`, which is expected to fail.
