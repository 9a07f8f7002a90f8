# rival-run-missed

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** On a disk where a rename is no change, as on many FUSE mounts, two runs write one file at once and both
  exit with 0. The older run replaces what the newer has acknowledged.
- **Cause:** A file whose change time was old passed for one that had come with a swapped folder.
- **Fix:** Where a rename may be no change, the run notes the folder's inode. Another run's file in that same folder is a
  rival's.
- **Test:** checks/cases/rival-run-missed.
- **Cost:** Not measured.
