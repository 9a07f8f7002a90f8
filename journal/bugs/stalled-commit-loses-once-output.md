# stalled-commit-loses-once-output

Status: open
Part: 1

- **Found by** a model, reading its fix of [once-output-lost-if-slow-to-store](once-output-lost-if-slow-to-store.md).
- **How it showed.** A failing run loses a `once` command's output if its last sync stalls for longer than `--grace` and 5 s (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
