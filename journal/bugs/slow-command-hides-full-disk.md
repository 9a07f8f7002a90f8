# slow-command-hides-full-disk

Status: open
Part: 1
Summary: What a `check: false` or `repeatable` command prints after a full scratch disk has refused it a write is used, if the command then runs on for 2 s or prints 32 KiB more.

- **Found by** a model, as what remains of [early-reader-takes-full-disk](early-reader-takes-full-disk.md).
- **How it showed.** What a `check: false` or `repeatable` command prints after a full scratch disk has refused it a write is
  used, if the command then runs on for 2 s or prints 32 KiB more.
- **Cause.** Only the status tells of a refused write.
- **Tried.** Holding the output until there is a status hangs an endless command on any small disk.
- **Test.** `checks/open-bugs/tests/slow-command-hides-full-disk`, which is expected to fail.
- **Cost.** None.
