# thaw-window-loses-attempt

Status: open
Class: B
Group: 11
Summary: A root is killed, and its successor is killed while it takes the dormant engine over. The frozen `once` command is healthy, but the third root cannot thaw it, and the run fails.

- **Found by** a model.
- **How it showed.** A root is killed, and its successor is killed while it takes the dormant engine over. The frozen `once`
  command is healthy, but the third root cannot thaw it, and the run fails.
- **Likely cause.** crates/core/src/coordinator/dormancy.rs:139. The token is spent in one commit, and the next comes in a
  later one.
- **Elsewhere.** any other command starts again (read).
- **Tried.** Nothing yet.
- **A fix to try.** journal the next token in the commit that spends the last.
- **Test.** `checks/open-bugs/tests/thaw-window-loses-attempt`, which is expected to fail.
