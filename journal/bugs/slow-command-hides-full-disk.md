# slow-command-hides-full-disk

Status: fixed

- **Found by** a model, as what remains of [early-reader-takes-full-disk](early-reader-takes-full-disk.md).
- **How it showed.** What a `check: false` or `repeatable` command prints after a full scratch disk has refused it a write is
  used, if the command then runs on for 2 s or prints 32 KiB more.
- **Fix.** [The rule for how a command ends](../rule-command-ends.md). Such output waits for status 0, or the run is `over_limit`.
- **Test.** `checks/cases/slow-command-hides-full-disk`.
