# stalled-root-blocks-other-sinks

Status: open
Class: B
Group: 22
Summary: A root with its state in a bucket stands still with the lock of a local `write`, `write_files` or `append`. A successor on the same disk waits for it, and then fails (from reading).

- **Found by** a model, fixing [the same for rolling sinks](stalled-root-blocks-rolling-sink.md). It hasn't been shown.
- **Likely cause.** `LockedFile::open` in crates/state/src/staging/staged.rs. A rolling sink also takes its lock if its folder has
  another mount inside.
- **A fix to try.** Name the staging file after its root, and have a successor copy the acknowledged part and remove the name. A rename
  isn't enough, since the old root can still write through its descriptor.
- **Mind.** `append` writes the output itself through a descriptor, which nothing can take away.
- **Meanwhile.** End the old root, and `resume`.
