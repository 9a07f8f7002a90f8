# isolated-lfs-wants-untracked-pointer

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** With `--isolate`, a test's sample pointer failed a checkout, since `git lfs ls-files` goes by content.
- **Fix.** It is shown only the files to which `git` gives `filter=lfs`. Each download is hashed as it comes, in place of `git lfs
  fsck`.
- **Test.** `lfs_files_come_as_they_would_without_isolation`, in `crates/cli/tests/images/teams.rs`.
