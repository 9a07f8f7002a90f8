# page-path-lost-to-once

Status: fixed

- **Found by** a model, testing the fix of `page-path-lost-to-scarce-engines`.
- **How it showed.** A command that reads a `once` command's output has an empty `waits_for` in the events, from which the page
  draws the critical path.
- **Promise.** PAGE-4.
- **Likely cause.** `search_upstream` (crates/core/src/execution/dependencies.rs) stops at the `_stored` step that `push_stored`
  (crates/core/src/plan/rewrite.rs) adds, which only a gate ties to the command. `live` commands have the same shape (read).
- **Fix.** `waits_for` follows the gate back to the stored command, and the page draws no critical path. See [the page and its figures](../rule-page.md).
- **Test.** `the_reader_of_a_once_command_waits_for_it`.
