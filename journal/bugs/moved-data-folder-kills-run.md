# moved-data-folder-kills-run

Status: open
Class: C
Group: 10
Summary: A stopped service's data folder is moved, and the old path is made a link to it two seconds later. Its roots have ended by then, which fails any run that was in a `once` command.

- **Found by** a model, testing the fix of `restored-folder-misses-live-root`, which caused it.
- **How it showed.** A stopped service's data folder is moved, and the old path is made a link to it two seconds later. Its roots
  have ended by then, which fails any run that was in a `once` command.
- **Promise.** None quite; SVC-14 is the nearest.
- **Likely cause.** `exit_if_displaced` (crates/engine/src/root/standing.rs) takes a journal that is missing for one that is replaced.
- **Test.** `checks/open-bugs/tests/moved-data-folder-kills-run`, which is expected to fail.
- **Not tried** with the rest of its group, for lack of time. [That rule](../rule-holding-still.md) doesn't touch it.
