# forgotten-run-overlaps-group

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A restored database has forgotten a group's running deployment, whose root then dies. The next run
  starts as soon as that root doesn't answer, while its engine still has its lease. The two overlap, and the older version is
  written last.
- **Likely cause.** crates/service/src/queue/supervisor/group.rs:37 waits only while the last run's root answers. One
  unanswered call ends the wait, and nothing waits for the lease.
- **Elsewhere.** a paused root isn't fenced, so it can carry on when it wakes. The forgotten run's `finally` isn't run.
  `restore-reverses-group` has another cause.
- **Tried.** Nothing yet.
- **A fix to try.** if the group's note names a run with no ending in the bucket, end its term, and wait for its lease and
  grace.
- **Test.** `checks/open-bugs/tests/forgotten-run-overlaps-group`, which is expected to fail.
