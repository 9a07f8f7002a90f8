# unlabelled-retain-misses-rival

Status: fixed

- **Found by:** a model, fixing a related bug.
- **How it showed:** On a disk without extended attributes, two runs with `retain` can replace each other's files, and both
  succeed.
- **Cause:** Nothing there told a rival's file from an edited one, which `retain` leaves alone.
- **Fix:** The staging folder has the inode of each retained file. Another file with other bytes fails the run, as it does
  without `retain`.
- **Test:** `checks/cases/unlabelled-retain-misses-rival`.
- **Cost:** On such a disk, a small file for each retained one. An editor that saves by renaming fails the run too.
