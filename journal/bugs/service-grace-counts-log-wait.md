# service-grace-counts-log-wait

Status: open
Class: B
Group: 20
Summary: A service that logs as it stops is killed, and fails its step, if the root is paused for longer than `--grace` just then.

- **Found by** a model, as what remains of [ready-counts-log-wait](ready-counts-log-wait.md).
- **How it showed.** A service that logs as it stops is killed, and fails its step, if the root is paused for longer than
  `--grace` just then.
- **Cause.** The guard counts a service's grace in plain time.
- **Tried.** Nothing.
- **Test.** `checks/open-bugs/tests/service-grace-counts-log-wait`, which is expected to fail.
- **Cost.** None.
