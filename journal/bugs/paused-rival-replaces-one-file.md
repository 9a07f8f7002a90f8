# paused-rival-replaces-one-file

Status: open
Part: 1

- **Found by** a model, reading its fix of [two-runs-mix-folder](two-runs-mix-folder.md).
- **How it showed.** If two runs write one tree in different orders, and one pauses while it holds a name's lock, it can replace the other's file (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
