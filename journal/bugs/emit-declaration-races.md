# emit-declaration-races

Status: open
Class: B
Group: 4
Summary: A command declares each segment, and removes it two seconds later to save room. Its engine pauses for 4 s, within the lease, so the file is gone before it is linked, and the step fails.

- **Found by** a model.
- **How it showed.** A command declares each segment, and removes it two seconds later to save room. Its engine pauses for 4
  s, within the lease, so the file is gone before it is linked, and the step fails.
- **Likely cause.** crates/commands/src/attempt/emit/snapshots.rs:71.
- **Elsewhere.** (from the journal) a file that is changed in that time is given as changed.
- **Tried.** Nothing yet.
- **A fix to try.** count it as a lost attempt if the engine was held up. Or give commands a way to wait for the link.
- **Test.** `checks/open-bugs/tests/emit-declaration-races`, which is expected to fail.
