# cut-off-engine-outlasts-restore

Status: open
Class: A
Group: 7
Summary: After a restore of a service without a bucket, a forgotten run of a group may still deploy after the next. That takes a `--lease` longer than the next run's, and a host that is cut off from the orchestrator for all of `--reap-after`, or since that restarted, or an orchestrator of your own.

- **Found by** a model, as what remains of [forgotten-lease-outlasts-restore](forgotten-lease-outlasts-restore.md).
- **Cause.** The orchestrator knows no leases. It forgets a silent host's engines when it reaps them, or restarts.
- **A fix to try.** Have a root say its lease in its greeting, and keep the time at which that ends after the reaping. A restart would still lose it.
- **Test.** `checks/open-bugs/tests/cut-off-engine-outlasts-restore`, which is expected to fail.
