# stalled-engine-stores-no-tree

Status: open
Class: C
Group: 15
Summary: On a stalled machine, a run can end with its kept files missing from the host's store.

- **Found by** a model, running tests with stalled threads.
- **How it showed.** On a stalled machine, a run can end with its kept files missing from the host's store.
- **Likely cause.** Not traced. The engine may be ended while it stores the tree.
- **Test.** None shows it at will. Two tests of `attempts::snapshots` did by chance.
