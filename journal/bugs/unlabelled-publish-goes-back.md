# unlabelled-publish-goes-back

Status: fixed

- **Found by:** a model.
- **How it showed:** On a disk without extended attributes, a state is restored after its run has succeeded. `publish` then puts
  an earlier version over the last.
- **Cause:** With no label and no mark, any file at the path passed for an older version.
- **Fix:** A copied state replaces such a file only if it holds a version that the state knows. Otherwise the run fails, and
  says how to go on.
- **Test:** `checks/cases/unlabelled-publish-goes-back`.
- **Cost:** On such a disk, the file must be removed before that copy can be resumed.
