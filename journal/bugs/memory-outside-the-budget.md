# memory-outside-the-budget

Status: open
Class: B
Group: 9
Summary: Commands' fast outputs, compiled patterns and threads aren't charged to `--memory`. They only show in the engine's resident size, which it reads every 2 ms. No trial of these has passed the limit.

- **Found by** a model, on 0.5.0. One run reached 63.5 of 64 MiB. More is in [guard-code-passes-memory](guard-code-passes-memory.md) and [output-pipes](../output-pipes.md).
- **Done.** The guard, which starts at 11.6 MiB, is left 12, where it had 11.
- **Tried.** Eight fast outputs through `zstd | unzstd` took 59 of 80 MiB, 73 of 96 and 180 of 256, with the guard. 10,000 waiting outputs took 51 of 64.
- **Also.** A chunk's entry on the shelf is charged 320 bytes, and took about 1,200 in a heap profile, with its tokens and its place in a page. That is up to 6 MiB uncharged at 64. Its map holds the entries themselves in half-empty nodes, so boxing them would be a start.
- **Test.** None yet.
