# git-outlasts-root

Status: fixed

- **Found by:** a model, testing `mounted` and `read_git`.
- **How it showed:** After SIGTERM, SIGKILL or `--timeout`, `git` still waited for a silent server.
- **Cause:** Nothing tied it to the root.
- **Fix:** It has a session of its own, which a watcher ends when a pipe from the root closes. A parent-death signal would have missed
  `ssh` and git's other children, and macOS.
- **Test:** `git_and_its_children_end_with_the_root` in crates/cli/tests/runs/transfers/git.rs.
