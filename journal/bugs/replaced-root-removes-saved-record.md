# replaced-root-removes-saved-record

Status: open
Part: 1

- **Found by** a model, reading the fix of [s3-removed-state-revives-root](s3-removed-state-revives-root.md).
- **How it showed.** A replaced root that wakes may remove an object of its `s3://` state that its successor needs (from reading, not yet shown).
- **Likely cause.** `Mirror::save` removes its new object N whenever N-1 is no longer its own.
- **A fix to try.** Remove it only if there is no object N+1, where a successor's fence would be.
- **Test.** None yet.
