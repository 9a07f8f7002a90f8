# new-agent-overbooks-host

Status: fixed
Class: B
Group: 19

- **Found by** a model, testing the fix of `new-agent-gives-busy-gpu`.
- **How it showed.** An agent that is started beside one that is finishing (SIGUSR1) gives out the memory that the other's engines
  have reserved. Cores and disk aren't counted either.
- **Promise.** ORCH-2.
- **Likely cause.** `Agent::launch` (crates/orchestrator/src/host.rs) looks only at the GPUs of other agents' engines.
- **Fix.** An agent reports the living engines of other agents with its name, URL and scratch folder. The orchestrator counts them on that host, unless their own agent still takes engines. It costs a listing of the scratch folder each second.
- **Test.** `a_new_agent_gives_out_only_what_a_finishing_one_leaves` (crates/orchestrator/tests/orchestrator/ledger.rs).
