# stalled-root-blocks-rolling-sink

Status: open
Part: 2
Summary: A root with its state in a bucket stands still while it publishes a local file. It holds a lock there, so the root that takes over waits, and then fails.

- **Found by** a model.
- **How it showed.** A root with its state in a bucket stands still while it publishes a local file. It holds a lock there,
  so the root that takes over waits, and then fails.
- **Likely cause.** crates/storage/src/sinks/rolling/disk.rs:152 holds the lock across its syncs, and
  crates/storage/src/staging/staged.rs:55 waits for it only for a while.
- **Elsewhere.** (read) `retain`, and the lock of `append`.
- **Tried.** Nothing yet.
- **A fix to try.** have the new root move the old one's staged files away, so that its rename fails, and take no lock.
- **Mind.** the script can miss the moment of the lock, and then passes. It did in 1 of 7 runs, so run it several times.
- **Test.** `checks/open-bugs/tests/stalled-root-blocks-rolling-sink`, which is expected to fail.
