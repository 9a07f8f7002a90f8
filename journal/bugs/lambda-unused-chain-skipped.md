# lambda-unused-chain-skipped

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** In a lambda, a `let` that would fail is skipped if only another unused `let` reads it, and the run exits
  with 0.
- **Likely cause.** `with_checks` in check/drafts.rs counts uses by dead definitions, and a dead one that cannot fail is not
  computed. (From reading the code.)
- **Tried.** Nothing yet.
- **A fix to try.** Count as used only what the result and the statements reach. (Not tried.)
- **Test.** `checks/open-bugs/tests/lambda-unused-chain-skipped`, which is expected to fail.
