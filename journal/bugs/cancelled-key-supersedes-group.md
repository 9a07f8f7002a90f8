# cancelled-key-supersedes-group

Status: open
Part: 3
Summary: A group's run is cancelled in the queue, a restore forgets it, and its `--key` brings it back. It never starts, but supersedes the group's earlier runs, which then can't be resumed.

- **Found by** a model, testing the fix of `key-revives-cancelled-run`.
- **How it showed.** A group's run is cancelled in the queue, a restore forgets it, and its `--key` brings it back. It never
  starts, but supersedes the group's earlier runs, which then can't be resumed.
- **Promise.** REPL-7, SVC-13.
- **Likely cause.** `accept` (crates/service/src/queue/mod.rs) queues it, and only its supervisor finds the cancel. By then
  `rows::claim` has called `supersede_older`.
- **Test.** `checks/open-bugs/tests/cancelled-key-supersedes-group`, which is expected to fail.
