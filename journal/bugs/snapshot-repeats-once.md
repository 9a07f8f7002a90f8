# snapshot-repeats-once

Status: open
Part: 1
Summary: After the state's whole file system is rolled back to a snapshot, `resume` starts a `once` command that ran after the snapshot again, with no `--again`, and prints to a pipe again what came after it.

- **Found by:** a model, from a gap that the fix of [restored-state-repeats-once](restored-state-repeats-once.md) left.
- **How it shows:** After the whole file system or bucket of a state is rolled back to a snapshot, `resume` starts a `once`
  command that ran after the snapshot again, with no `--again`.
- **Cause:** The snapshot takes the journal and the seal back together.
- **Tried:** No fix is possible from the state: it is bit for bit what a power loss at that moment leaves, and that run must
  carry on by itself. A list of claims on another disk was weighed. It goes back with a machine's snapshot, is missing on the
  machine that restores, and could never be removed.
- **Test:** `checks/open-bugs/tests/snapshot-repeats-once`, which is expected to fail.
