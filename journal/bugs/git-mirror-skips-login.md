# git-mirror-skips-login

Status: fixed

- **How it showed.** A fork's pull request has no token, and gets a private submodule from the mirror that main's run filled.
- **Fix.** See [the rule for caches](../rule-caches.md).
- **Test.** `a_mirror_serves_only_a_login_that_the_servers_accept` and `a_mirror_serves_no_commit_that_its_server_would_not_give`, in
  `crates/cli/tests/runs/transfers/git.rs`.
