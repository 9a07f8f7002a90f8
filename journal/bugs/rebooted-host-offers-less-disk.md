# rebooted-host-offers-less-disk

Status: open
Class: C
Group: 19
Summary: A host measures its free disk before it clears away its dead engines' folders, and offers that much for as long as it runs.

- **Found by** a model.
- **How it showed.** A host measures its free disk before it clears away its dead engines' folders, and offers that much for
  as long as it runs.
- **Likely cause.** crates/orchestrator/src/host.rs:202 measures once, before the sweep that :230 starts.
- **Elsewhere.** After any restart of the agent, what adopted engines take is counted twice, and stays missing when they have
  gone (read).
- **Tried.** Nothing yet.
- **A fix to try.** Measure after the sweep, and add what adopted engines hold, or renew the offer as they end.
- **Test.** `checks/open-bugs/tests/rebooted-host-offers-less-disk`, which is expected to fail.
