# try-drops-comparison

Status: open
Part: 1

- **Found by:** a model.
- **How it showed:** `try { a == b }` is accepted with its `value` unread, and has `ok` though the two differ.
- **Cause:** A `try`'s last expression counts as used, so the refusal of a dropped comparison doesn't apply.
- **Fix:** None yet. The compiler could refuse a `Bool` `value` that nothing reads.
- **Test:** checks/open-bugs/tests/try-drops-comparison.
