# checkout-ships-lfs-pointers

Status: fixed

- **Found by** a model, trying the examples on real repositories.
- **How it showed.** The `checkout` of `examples/build.flow` gave pointers for Git LFS files, and empty submodules, with exit
  code 0.
- **Cause.** `git archive` has no submodules, and a command's empty `HOME` hides the LFS filter.
- **Fix.** It checks the commit out with its submodules, and pulls the LFS files of each repository that has any. If it
  can't, it fails.
- **Test.** `a_checkout_has_its_submodules_and_large_files_or_fails`, in `crates/cli/tests/runs/examples/build.rs`.
- **Cost.** The checkout is no longer `repeatable`, since its files have the times of their attempt.
