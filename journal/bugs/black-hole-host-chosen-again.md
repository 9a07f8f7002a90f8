# black-hole-host-chosen-again

Status: open
Part: 2
Summary: One host's path from the root drops large packets, as with a wrong MTU. Its engine arrives, gets no data and is replaced, but each replacement goes to that same host. The run gets nowhere, beside a healthy and idle host.

- **Found by** a model.
- **How it showed.** One host's path from the root drops large packets, as with a wrong MTU. Its engine arrives, gets no data
  and is replaced, but each replacement goes to that same host. The run gets nowhere, beside a healthy and idle host.
- **Likely cause.** crates/orchestrator/src/backend/hosts/health.rs counts only engines that never arrive, and these do. Such
  a loss seems to count a tenth toward `--attempts`, which would be 50 losses by default, and each arrival starts the
  deadline afresh (read).
- **Elsewhere.** Any host whose engines arrive and then die, other than of a shortage (read).
- **Tried.** Putting a host last for a run, for a minute for each engine there that the run released as `silent` or spared.
  The case still failed, for a reason that is unknown, so the change was undone.
- **A fix to try.** Put a host after the others for a run that has lost an engine there.
- **Test.** `checks/open-bugs/tests/black-hole-host-chosen-again`, which is expected to fail.
