# memory-outside-the-budget

Status: open
Class: B
Group: 9
Summary: The guard, and commands' fast outputs, take more memory than the budget leaves for them. One run reached 63.5 of 64 MiB.

- **Found by** a model, on 0.5.0.
- **More** is in [guard-code-passes-memory](guard-code-passes-memory.md).
- **More** is in [output-pipes](../output-pipes.md).
- **Test.** None yet.
