# git-plain-web-server-refused

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** `read_git` can't read a repository that is served as plain files, though `git clone` can.
- **Likely cause.** crates/storage/src/sources/git/mirror.rs:118 always has `--depth=1`.
- **Elsewhere.** a submodule on such a server. See `git-v0-server-refuses-tag`, whose fix may serve.
- **Tried.** Nothing yet.
- **A fix to try.** if that fetch fails, try one with history.
- **Test.** `checks/open-bugs/tests/git-plain-web-server-refused`, which is expected to fail.
