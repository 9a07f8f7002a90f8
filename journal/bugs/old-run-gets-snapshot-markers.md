# old-run-gets-snapshot-markers

Status: open
Part: 1

- **Found by** a model, reading its fix of [linked-items-get-snapshot-markers](linked-items-get-snapshot-markers.md).
- **How it showed.** In a resumed run of 0.3.0, the items of an `each` with `after` can get markers in place of a large source's files (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
