# marked-gitmodules-refused

Status: fixed
Class: C
Group: 21

- **Found by** a model, as a tester. It showed every time, with Git 2.47.3.
- **How it showed:** `read_git` fails with "bad config line 1" on a commit whose `.gitmodules` starts with a byte order mark, as some Windows editors save it. `git clone --recurse-submodules` takes it.
- **Promise:** GIT-2, the files are those of a fresh checkout, with submodules (`docs/git.md`).
- **Cause:** `Mirror::submodules` in `crates/sources/src/git/mirror.rs` reads the file with `git config --blob`. Git skips the mark in a file, but not in a blob.
- **Fix:** `git config` is given the blob as a file, on its standard input.
- **Test:** `a_gitmodules_may_start_with_a_byte_order_mark` (crates/cli/tests/runs/transfers/git.rs).
