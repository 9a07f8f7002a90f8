# refused-runs-keep-roots

Status: open
Class: B
Group: 17
Summary: With no suitable host, 9,500 waiting runs each kept a root, and filled the orchestrator's thread.

- **Found by** a model, on 0.5.0.
- **More** is in [ten-thousand-open](../ten-thousand-open.md).
- **Test.** None yet.
