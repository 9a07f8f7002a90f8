# isolated-lfs-never-retries-object

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** With `--isolate`, one 429 in 25 downloads failed a checkout, and each new try began with an empty mirror.
- **Fix.** A batch keeps what it has got, and asks again for the rest. See [Real servers](../real-servers.md).
- **Test.** `lfs_files_come_as_they_would_without_isolation`, in `crates/cli/tests/images/teams.rs`.
