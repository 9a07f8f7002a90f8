# submodule-url-with-user-refused

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** read_git refuses a commit whose submodule URL has a user name and no password, as Bitbucket and Azure
  DevOps hand out.
- **Likely cause.** crates/storage/src/sources/git/remote.rs:132 applies the rule for a program's addresses (:99-105) to a
  commit's.
- **Elsewhere.** a submodule on `url`'s own server gets no token if it is inside one from another server, since :139 passes
  the login on only from parent to child.
- **Tried.** Nothing yet.
- **A fix to try.** drop a submodule URL's user. Choose the login by the first URL's origin, at every depth.
- **Test.** `checks/open-bugs/tests/submodule-url-with-user-refused`, which is expected to fail.
