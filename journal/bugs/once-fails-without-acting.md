# once-fails-without-acting

Status: open
Class: B
Group: 11
Summary: An engine is lost while the root is still saving its claim to a `once` command. The command was never allowed to start, yet the run fails and needs `--again`.

- **Found by** a model.
- **How it showed.** An engine is lost while the root is still saving its claim to a `once` command. The command was never
  allowed to start, yet the run fails and needs `--again`.
- **Likely cause.** crates/core/src/coordinator/once.rs:92 counts a claim from when it is asked for.
- **Elsewhere.** a loss just after the answer was sent. No fix is possible there, since the root can't know.
- **Tried.** Nothing yet.
- **A fix to try.** withdraw a claim whose answer was never sent.
- **Test.** `checks/open-bugs/tests/once-fails-without-acting`, which is expected to fail.
