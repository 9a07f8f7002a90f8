# try-drops-files-before-fault

Status: fixed

- **Found by:** a model.
- **How it showed:** A `try` unpacks an archive that is cut short in its last file, to save what is left of it. With a `filter`
  before `write_files`, none of the whole files before the fault is saved, and another reader of the same stream counts none.
  Exit 0.
- **Cause:** `untar` held such files for the archive's end, and dropped them at its own fault or its input's. Likewise, a sink's
  `after` took back the files at any failure.
- **Fix:** A caught `untar` gives them before it fails. The step for `after` no longer sees a caught failure of the files
  themselves.
- **Test:** `a_try_gives_the_files_that_waited_for_the_end_of_a_broken_archive` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** Folders that the archive had yet to list get mode 700. A stored run goes on as it began.
