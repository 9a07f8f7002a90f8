# git-v0-server-refuses-tag

Status: fixed

- **Found by:** a model.
- **How it showed:** Over SSH to a server that speaks protocol 0, as one does whose sshd lacks `AcceptEnv GIT_PROTOCOL`,
  read_git fails for an annotated tag or a pinned submodule.
- **Cause:** A commit was asked for only by its id, and such a server gives only what a ref names.
- **Fix:** If the server declines, a ref at that commit is fetched. Failing that, the history of all branches and tags is, and
  then that of all refs. A server that says that it gives any commit isn't asked for more.
- **Test:** `a_server_of_protocol_0_gives_commits_that_are_behind_its_tips` and `a_wrong_id_costs_no_fetch_of_history`
  (crates/cli/tests/runs/transfers/git.rs).
- **Cost:** The mirror of such a server may hold history. A wrong id fails only after all of that has been fetched.
