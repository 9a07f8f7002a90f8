# small-scratch-blocks-try

Status: open
Class: C
Group: 20
Summary: The scratch disk has 900 MiB free, and nothing is written to it. A `grep` that finds nothing, with `check: [0, 1]`, ends the run as `over_limit`.

- **Found by** a model.
- **How it showed.** The scratch disk has 900 MiB free, and nothing is written to it. A `grep` that finds nothing, with
  `check: [0, 1]`, ends the run as `over_limit`.
- **Likely cause.** crates/commands/src/attempt/disk.rs:13.
- **Elsewhere.** `try`, `retries` and `check: false` (read). journal/bugs/half-empty-scratch-blamed.md still says fixed.
- **Tried.** Nothing yet.
- **A fix to try.** don't blame the disk if the command's tree has written far less than was free.
- **Mind.** guesses of this kind were tried and undone on purpose (journal/bugs/full-scratch-leaves-no-trace.md). A refused
  `fallocate` writes nothing either, and a neighbour can fill the disk. `large-refused-write-caught` and the `full-scratch-*`
  cases win over this one.
- **Test.** `checks/open-bugs/tests/small-scratch-blocks-try`, which is expected to fail.
