# left-mount-enters-store

Status: fixed

- **Found by** a model, on real processes. No release had it.
- **How it showed.** A command that ran as root bound a folder of its inputs onto itself, read-only. Later runs couldn't write there.
- **Cause.** Such a mount changes no stamp, and moves with the folder above it, so it went into the store.
- **Fix.** A tree isn't taken back if the system's list of mounts has one inside it.
- **Test.** `what_a_command_leaves_mounted_reaches_no_other` in `crates/cli/tests/runs/attempts/snapshots.rs`.
