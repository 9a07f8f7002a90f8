# earlier-step-blames-disk

Status: open
Part: 3

- **Found by** a model, testing the fix for full disks.
- **How it showed.** A step that passes prints `No space left on device`, as a test's name may. A later step's own failure then
  ends the run as `over_limit` on a disk with room, and neither `try` nor `check: false` can take it.
- **Promise.** CMD-16, which is meant only for shortages.
- **Likely cause.** `LastWords` in `crates/commands/src/attempt/disk.rs` keeps one tail for all steps, and `blame_disk` goes by
  its words alone.
- **Test.** `checks/open-bugs/tests/earlier-step-blames-disk`, which is expected to fail.
