# isolated-lfs-ignores-lfsurl

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** With `--isolate`, `remote.origin.lfsurl` in `.lfsconfig` was ignored.
- **Fix.** `git lfs env` gives the server's address, and a failure names it.
- **Test.** `lfs_files_come_as_they_would_without_isolation`, in `crates/cli/tests/images/teams.rs`.
