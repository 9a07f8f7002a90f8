# git-jgit-refuses-tag

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** Annotated tags, commit ids and submodules failed on JGit 6.9, which speaks protocol 2 but gives only what a
  ref names.
- **Fix.** Any `ERR` packet leads to a fetch by refs, unless it is Git's own word that it lacks the object. A commit then counts
  only if a ref that this login was just shown leads to it. Before, it was enough that the mirror had it.
- **Test.** `a_server_that_gives_only_its_tips_serves_all_that_its_refs_lead_to`, in `crates/cli/tests/runs/transfers/git.rs`. It
  has a stand-in for JGit.
