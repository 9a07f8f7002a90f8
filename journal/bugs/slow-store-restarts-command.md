# slow-store-restarts-command

Status: open
Class: B
Group: 10
Summary: If the state's store takes over about 0.3 leases for each request, which is 3 s by default, a plain run's commands are stopped and started again for as long as that lasts. A `once` command may be lost. Raise `--lease`.

- **Found by** a model. At 0.4 leases, a command on the root started 8 times in 15 s. In 0.5.0 it started twice, since the root stopped.
- **Cause.** A quarter of a lease between asks, and an ask's two rounds, must fit in the hold. Each late answer makes the root sure for a moment. No attempt is charged, and `--deadline` counts afresh.
- **A fix to try.** Start nothing until two answers in a row have left no gap, and count the time until then toward `--deadline`.
- **Test.** `checks/open-bugs/tests/slow-store-restarts-command`.
