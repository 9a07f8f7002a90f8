# half-removed-checkpoint-saved

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** An engine that hears late of a folder checkpoint links it while the command is removing it, and saves
  the rest as whole. The next attempt carries on from that part, with exit 0.
- **Likely cause.** crates/checkpoints/src/snapshot.rs:27 takes the folder's version when it first looks, and sees a removal
  only if that goes on within 50 ms.
- **Elsewhere.** the listener is also late while it links many kept files, or waits to log (`report`).
- **Tried.** Nothing yet.
- **A fix to try.** pass over a folder in which any folder was modified since the rename. That set the top one's change time,
  so a later removal there makes its two times equal.
- **Test.** `checks/open-bugs/tests/half-removed-checkpoint-saved`, which is expected to fail.
