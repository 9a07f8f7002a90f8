# pipe-swap-hangs-read

Status: open
Class: B
Group: 20
Summary: A pipe that replaces a file between the look and the open is waited for. Open without blocking, and then look.

- **Found by** a model, on 0.5.0.
- **More** is in [file-replaced-by-pipe-hangs](file-replaced-by-pipe-hangs.md).
- **Test.** None yet.
