# neighbour-fills-disk-ends-run

Status: fixed

- **Found by** a model, with two teams on one host.
- **How it showed.** A command that asked for 10 MiB filled the scratch disk, and another team's run ended as `over_limit`.
- **Cause.** Nothing held a command to its `disk`, and a full disk always ended the run that met it.
- **Fix.** An engine's commands are measured against its `disk`. An engine that meets its host's shortage exits, so its work starts
  again, and that host comes after the others for a minute. See [limits](../limits.md).
- **Test.** `too_much_disk_is_never_a_result` and `a_full_disk_moves_the_work`, in `checks/limits/scenarios`.
