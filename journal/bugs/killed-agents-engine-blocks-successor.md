# killed-agents-engine-blocks-successor

Status: fixed
Class: C
Group: 19

- **Found by** a model. No release had it: it came with the fix of [new-agent-overbooks-host](new-agent-overbooks-host.md).
- **How it showed.** An agent was killed while it finished, and its engine fell dormant. Another run ended as `no_engine` on that host, where nothing worked.
- **Cause.** The next agent counted the engine, but the order to end it went to no agent.
- **Fix.** That order goes to the agents that count the engine. One takes it over, if no other supervises it, and ends it.
- **Test.** `checks/cases/killed-agents-engine-blocks-successor`.
