# each-forgets-repeatable-attempts

Status: open
Part: 1

- **Found by** a model, testing the comparison of a `repeatable` command with its finished attempt, inside an `each`.
- **How it showed.** An `each` builds three packages with a `repeatable` command, and their tests pass. The run fails later, a
  tool changes, and `resume` builds the first one differently. A `once` command deploys it untested, with exit 0.
- **Promise.** CORE-2, CORE-6.
- **Likely cause.** `forget_items` (crates/core/src/execution/each.rs) drops the checkpoints of joined items, so `earlier_ends`
  (crates/core/src/execution/command/repeating.rs) has nothing to compare or withhold. The fixes of
  `unread-repeatable-output-unchecked` and `once-reads-output-before-check` thus hold only for the last items. If a saved
  checksum does reveal the difference, the `once` command has read the new bytes before the run ends as `diverged`.
- **Test.** `checks/open-bugs/tests/each-forgets-repeatable-attempts`, which is expected to fail.
