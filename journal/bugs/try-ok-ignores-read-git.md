# try-ok-ignores-read-git

Status: fixed

- **Found by:** a model.
- **How it showed:** A `try` around `read_git` has `ok` at once, before Git has answered. So a program that asks whether a tag
  exists is told yes for one that doesn't. That answer is saved and acknowledged before the run fails.
- **Cause:** The compiler knew of no failure of `read_git` to wait for.
- **Fix:** `ok` waits for its stream, as for that of `read`.
- **Test:** `a_try_has_no_verdict_before_git_has_answered` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** Not measured.
