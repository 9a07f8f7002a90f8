# killed-root-forgets-joined-failure

Status: open
Part: 1

- **Found by** a model, testing the fix of [killed-root-forgets-failed-steps](killed-root-forgets-failed-steps.md).
- **How it showed.** A shard with a long log fails under `keep_going`, while that log waits to be joined behind an earlier
  shard's. If the served run's root is then killed, the shard runs again, so a flaky test can let the run succeed.
- **Promise.** FAIL-6.
- **Likely cause.** Not traced. `fail_step` (crates/core/src/execution/failing.rs) journals the failure, but not the output before
  it, which its reader still needs. With a log of three lines the failure stands.
- **Test.** `checks/open-bugs/tests/killed-root-forgets-joined-failure`, which is expected to fail.
