# unlabelled-retain-misses-rival

Status: open
Part: 1

- **Found by:** a model, fixing a related bug.
- **How it showed:** On a disk without extended attributes, two runs with `retain` can replace each other's files, and both
  succeed.
- **Cause:** Nothing there tells a rival's file from an edited one, which `retain` promises to leave alone.
- **Fix:** None yet. It takes a record of runs in the folder itself.
- **Test:** checks/open-bugs/tests/unlabelled-retain-misses-rival, which is expected to fail.
- **Cost:** None.
