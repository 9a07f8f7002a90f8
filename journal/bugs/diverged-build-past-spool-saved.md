# diverged-build-past-spool-saved

Status: open
Part: 1
Summary: A `repeatable` build that is larger than `--spool` runs again and differs. A step that needs only its start has its output saved before the run ends as `diverged`, and the next `resume` keeps it.

- **Found by** a model, reading its own fix.
- **How it showed.** A `repeatable` build that is larger than `--spool` runs again and differs. A step that needs only its start
  has its output saved before the run ends as `diverged`, and the next `resume` keeps it.
- **Promise.** CORE-2, CORE-6.
- **Likely cause.** `on_no_room_to_compare` (crates/core/src/execution/command/repeating.rs) lets such output through
  uncompared.
- **Tried.** [Holding it back](diverged-build-saved-untested.md) needs room for all of it. Failing instead would end every sound
  run whose spool overflows.
- **Test.** `checks/open-bugs/tests/diverged-build-past-spool-saved`, which is expected to fail.
