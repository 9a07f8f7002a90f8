# git-v0-server-refuses-tag

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** Over SSH to a server that speaks protocol 0, as one does whose sshd lacks `AcceptEnv GIT_PROTOCOL`,
  read_git fails for an annotated tag or a pinned submodule.
- **Likely cause.** crates/storage/src/sources/git/mirror.rs:118-119 fetches only by the commit's id.
- **Elsewhere.** a branch that moves between `ls-remote` and the fetch, or before a `resume` with no mirror.
- **Tried.** Nothing yet.
- **A fix to try.** if that fetch is refused, fetch the named ref, and then all branches and tags with their history.
- **Test.** `checks/open-bugs/tests/git-v0-server-refuses-tag`, which is expected to fail.
