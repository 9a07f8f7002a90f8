# sandboxed-worker-drops-late-bytes

Status: open
Part: 1

- **Found by** a model, reading its fix of [sandbox-drops-sent-bytes](sandbox-drops-sent-bytes.md).
- **How it showed.** Bytes that a sandboxed worker has sent, and that are still on their way after two minutes, are dropped with no failure (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
