# new-agent-overbooks-host

Status: open
Class: B
Group: 19
Summary: An agent that is started beside one that is finishing (SIGUSR1) gives out the memory that the other's engines have reserved. Cores and disk aren't counted either.

- **Found by** a model, testing the fix of `new-agent-gives-busy-gpu`.
- **How it showed.** An agent that is started beside one that is finishing (SIGUSR1) gives out the memory that the other's engines
  have reserved. Cores and disk aren't counted either.
- **Promise.** ORCH-2.
- **Likely cause.** `Agent::launch` (crates/orchestrator/src/host.rs) looks only at the GPUs of other agents' engines.
- **Test.** `checks/open-bugs/tests/new-agent-overbooks-host`, which is expected to fail.
