# late-keeper-hides-ending

Status: open
Class: C
Group: 7
Summary: A stalled root's late write of `keeper` can give an ended run one more root.

- **Found by** a model.
- **Cause.** By reasoning, in `../custody.md`. It hasn't been tried again.
- **A fix to try.** Have each root name the keeper before it in its own heir's note.
- **Test.** None yet.
