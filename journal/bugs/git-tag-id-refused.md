# git-tag-id-refused

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** When an annotated tag is pushed, a server's hook is told the tag's own id. `read_git` fails for that, so
  releases don't build.
- **Likely cause.** crates/storage/src/sources/git/remote.rs:144 takes any id for a commit's, and mirror.rs:112-119 fetches
  it into a branch.
- **Elsewhere.** `git-v0-server-refuses-tag` is in the same fetch.
- **Tried.** Nothing yet.
- **A fix to try.** fetch outside `refs/heads`, and use `ID^{commit}`.
- **Test.** `checks/open-bugs/tests/git-tag-id-refused`, which is expected to fail.
