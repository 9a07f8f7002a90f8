# standby-exits-on-failed-listing

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A standby whose first listing fails as it takes over exits, and leaves no leader. A leader only logs the
  same failure.
- **Likely cause.** crates/orchestrator/src/service.rs:279 returns the first listing's error, and daemon.rs:60 ends the
  process with it.
- **Elsewhere.** service.rs:269 for an API server that is down (ORCH-6), and a leader that regains its lease after the bucket
  was away (read).
- **Tried.** Nothing yet.
- **A fix to try.** Once elected, retry the listing, or stand by again.
- **Test.** `checks/open-bugs/tests/standby-exits-on-failed-listing`, which is expected to fail.
