# untar-wrong-kinds-past-15000

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** Past fixed limits, `untar` gives wrong kinds with exit 0. In an archive from `tar -g` with 25,000 full
  folders, thousands come out as empty ones. After 25,000 symbolic links, a hard link to one comes out as a file.
- **Cause.** Past 2 MiB of names, `untar` guessed that a folder was empty, and that a hard link named a file.
- **Fix.** It keeps those names up to the limit for one value, and then ends as `over_limit`.
- **Test.** `checks/cases/untar-wrong-kinds-past-15000`, which fails with 0.3.0.
- **Cost.** An archive with more folders in doubt, or more symbolic links, than one value holds needs more `--memory`. Links
  now count with their targets.
