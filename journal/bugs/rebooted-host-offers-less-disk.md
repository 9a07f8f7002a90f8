# rebooted-host-offers-less-disk

Status: fixed
Class: C
Group: 19

- **Found by** a model.
- **How it showed.** A host measures its free disk before it clears away its dead engines' folders, and offers that much for
  as long as it runs.
- **Likely cause.** crates/orchestrator/src/host.rs:202 measures once, before the sweep that :230 starts.
- **Elsewhere.** After any restart of the agent, what adopted engines take is counted twice, and stays missing when they have
  gone (read).
- **Fix.** Without `--disk`, an agent looks each second, and offers the most that it has seen free.
- **Test.** `checks/cases/rebooted-host-offers-less-disk`.
