# clashing-write-leaves-file

Status: open
Class: C
Group: 22
Summary: Two `write`s name one path, which is written out in the program. The run always fails, but now and then only after one of them has replaced the old file.

- **Found by** a model.
- **How it showed.** Two `write`s name one path, which is written out in the program. The run always fails, but now and then
  only after one of them has replaced the old file.
- **Likely cause.** crates/state/src/claims.rs:252. A sink claims its path only when it starts, which may be after the
  other's commit.
- **Elsewhere.** a path that is computed later, for which no fix is possible.
- **Tried.** Nothing yet.
- **A fix to try.** claim the known paths of a graph's sinks before any of them starts, or refuse equal literals in `check`.
- **Test.** `checks/open-bugs/tests/clashing-write-leaves-file`, which is expected to fail.
