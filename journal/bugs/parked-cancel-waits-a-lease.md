# parked-cancel-waits-a-lease

Status: open
Class: C
Group: 10
Summary: A `waiting` run that has a `finally` takes a whole `--lease` to be cancelled or superseded, and holds a place of `--concurrency` meanwhile, although nothing of it runs.

- **Found by** [a check of take-overs](../promise-check-of-take-overs.md). With `--lease 20s`, `finally` began 20.0 s after the cancel. A run that waits for an
  approval did so before. One that waits for an engine took 0.1 s while it kept its root.
- **Cause.** `Coordinator::start_ended` calls `expect_orphans` whatever the journal says.
- **Mind.** A root in a bucket now [journals its own commands](replaced-roots-command-overlaps.md). But `Entry::Orphans(None)` still stands for a living root
  of 0.5.0, and for a killed one on a disk. So record that a root has parked.
