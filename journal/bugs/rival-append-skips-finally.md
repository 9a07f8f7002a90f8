# rival-append-skips-finally

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** When two separate runs `append` to one file at the same moment, one of them now and then fails with
  "another root, with a copy of the state folder", though there is no copy, and never runs its `finally`.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/rival-append-skips-finally`, which is expected to fail.
