# unsaved-checkpoint-fills-disk

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A checkpoint that doesn't fit the state's disk leaves its first packs there. They take the room that the
  run's output needs, so the run fails, and so does `resume`.
- **Likely cause.** packs are removed only by a later `Commit` that succeeds (crates/engine/src/root/checkpoints/mod.rs:105).
  A failed `Put` (place.rs:49) clears nothing up. Those packs also keep any later, smaller checkpoint from being saved.
- **Elsewhere.** 256 MiB is under the scratch disk's reserve of 1 GiB, and a local run's scratch is in its state folder. So
  the same packs turn a failure that `retries` should follow into `over_limit`.
- **Tried.** Nothing yet.
- **A fix to try.** when a save fails, remove the packs that the manifest doesn't name. Ask for the room before the first
  pack.
- **Test.** `checks/open-bugs/tests/unsaved-checkpoint-fills-disk`, which is expected to fail.
