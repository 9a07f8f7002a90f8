# new-agent-counts-no-old-engines

Status: open
Part: 3

- **Found by** a model, reading a fix.
- **How it showed.** An agent that replaces another offers the cores, memory and disk that the earlier one's engines still use.
- **Likely cause.** Only GPUs are counted across agents.
- **Test.** None yet.
