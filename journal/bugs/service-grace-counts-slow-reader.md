# service-grace-counts-slow-reader

Status: open
Class: C
Group: 20
Summary: A service that writes one of the `output_pipes` as it stops is killed, and fails its step, if the pipe's reader holds it up for longer than `--grace`. Raise that.

- **Found by** a model, as what remains of [service-cuts-output-pipe](service-cuts-output-pipe.md). 0.5.0 cut the output, with exit 0.
- **Cause.** As in [service-grace-counts-log-wait](service-grace-counts-log-wait.md). A daemon in the same place is waited for.
- **A fix to try.** The same: stop the grace while the pipe is full.
- **Test.** `checks/open-bugs/tests/service-grace-counts-slow-reader`, which is expected to fail.
