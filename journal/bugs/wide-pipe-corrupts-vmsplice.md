# wide-pipe-corrupts-vmsplice

Status: fixed

- **Found by** a model, testing wider pipes for commands' output.
- **How it showed.** A command prints with `vmsplice`, and fills a buffer again once 64 KiB have gone in behind it, which is right
  in a shell's pipe. Its output is corrupted, and the run succeeds.
- **Cause.** For speed, two outputs of each engine started with 256 KiB.
- **Fix.** That is undone. Every output has the system's default size.
- **Test.** `checks/cases/wide-pipe-corrupts-vmsplice`.
- **Cost.** That of [vmsplice-output-corrupted](vmsplice-output-corrupted.md).
