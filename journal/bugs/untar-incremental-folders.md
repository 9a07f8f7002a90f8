# untar-incremental-folders

Status: fixed

- **Found by** a model, testing archives.
- **How it showed.** In an archive from `tar -g`, full folders were given as empty, and their files lost those folders' modes and times.
- **Cause.** Such an archive lists every folder before any file, and a folder counted as empty once its parent was left.
- **Fix.** Its folders are remembered until the archive ends. The same find's other half is `untar-depth-first-folders`.
- **Test.** `meanings::archives::folders_of_an_incremental_archive_keep_their_modes_and_are_not_empty`, in `crates/cli/tests/runs`.
- **Cost.** With more than about 500 such folders, `untar` saves no state until the archive ends. Those past 2 MiB of
  names and overhead, about 15,000, are treated as before.
