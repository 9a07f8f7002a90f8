# service-grace-counts-log-wait

Status: fixed
Class: B
Group: 20

- **Found by** a model, as what remains of [ready-counts-log-wait](ready-counts-log-wait.md).
- **How it showed.** A service that logs as it stops is killed, and fails its step, if the root is paused for longer than
  `--grace` just then.
- **Cause.** The guard counts a service's grace in plain time.
- **Fix.** The guard counts a service's grace as a `timeout` is counted: while one of its outputs is full, only its processor time does. Once the attempt is given up, plain time counts again. So a service that ignores SIGTERM and prints without end is killed later than it was: `yes` after 53 s, with a grace of 2 s, in a debug build.
- **Test.** `checks/cases/service-grace-counts-log-wait`.
