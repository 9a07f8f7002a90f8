# lfs-refusal-asked-for-ever

Status: fixed

- **How it showed.** A repository answers, but its LFS server gives 401 to the run's `token`, as with a public repository and a revoked token. `read_git` never ended,
  and sent 1,700 requests in 20 s. In 0.4.0 a mirror that had the files hid it.
- **Cause.** `git-lfs` asks the credential helper again after each refusal, and ours always gave the same login.
- **Fix.** In a checkout, the helper notes a refusal and then gives nothing. The step fails, and says that the LFS server refuses the token.
- **Test.** `a_mirror_serves_only_a_login_that_the_servers_accept`, in `crates/cli/tests/runs/transfers/git.rs`.
