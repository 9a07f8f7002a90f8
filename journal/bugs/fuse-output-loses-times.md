# fuse-output-loses-times

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** `write_files` saves a tree on bindfs. Every file gets the time of the save, although `cp -a` keeps times
  there, and the run exits with 0.
- **Cause:** bindfs ignores a change of one time alone.
- **Fix:** Both times are set.
- **Test:** checks/cases/fuse-output-loses-times.
- **Cost:** Not measured.
