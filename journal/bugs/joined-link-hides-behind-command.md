# joined-link-hides-behind-command

Status: open
Part: 3
Summary: `head` reads a command's long output, joined with the `data` of a dangling link. The run fails if the `concat` is written inline, and succeeds if it has a `let`.

- **Found by** a model, fixing caught-reader-misses-late-failure.
- **How it showed.** `head` reads a command's long output, joined with the `data` of a dangling link. The run fails if the `concat`
  is written inline, and succeeds if it has a `let`.
- **Promise.** LANG-2.
- **Likely cause.** `of_outputs` (crates/core/src/plan/risks.rs) doesn't follow `FALLIBLE_START` through each output of a scope by
  itself, so it leaves out a scope that holds a command, whose reader might wait in vain.
- **Test.** `checks/open-bugs/tests/joined-link-hides-behind-command`, which is expected to fail.
