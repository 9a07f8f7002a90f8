# page-path-lost-to-once

Status: open
Part: 1
Summary: A command that reads a `once` command's output has an empty `waits_for` in the events, from which the page draws the critical path.

- **Found by** a model, testing the fix of `page-path-lost-to-scarce-engines`.
- **How it showed.** A command that reads a `once` command's output has an empty `waits_for` in the events, from which the page
  draws the critical path.
- **Promise.** PAGE-4.
- **Likely cause.** `search_upstream` (crates/core/src/execution/dependencies.rs) stops at the `_stored` step that `push_stored`
  (crates/core/src/plan/rewrite.rs) adds, which only a gate ties to the command. `live` commands have the same shape (read).
- **Test.** `checks/open-bugs/tests/page-path-lost-to-once`, which is expected to fail.
