# sorted-link-to-link-fails

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** After `sort_by`, an archive with a hard link to another hard link fails the run, though `tar x` and
  a plain `untar` unpack it.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/sorted-link-to-link-fails`, which is expected to fail.
