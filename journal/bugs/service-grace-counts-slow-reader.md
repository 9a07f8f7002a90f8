# service-grace-counts-slow-reader

Status: fixed
Class: C
Group: 20

- **Found by** a model, as what remains of [service-cuts-output-pipe](service-cuts-output-pipe.md). 0.5.0 cut the output, with exit 0.
- **Cause.** As in [service-grace-counts-log-wait](service-grace-counts-log-wait.md). A daemon in the same place is waited for.
- **Fix.** The guard counts a service's grace as a `timeout` is counted: while one of its outputs is full, only its processor time does. Once the attempt is given up, plain time counts again. So a service that ignores SIGTERM and prints without end is killed later than it was: `yes` after 53 s, with a grace of 2 s, in a debug build.
- **Test.** `checks/cases/service-grace-counts-slow-reader`.
