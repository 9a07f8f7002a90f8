# drain-drops-live-output

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A drain of a healthy engine throws away what its `live` command prints while it stops, which a cancel
  saves. The run exits with 0.
- **Likely cause.** a move ends the attempt with `Stop`, like any other (crates/core/src/placement/moving.rs:105). Only a
  run's end uses `Interrupt` and waits for the output to be stored (execution/saving.rs:31).
- **Elsewhere.** `offshoot drain`, `hand-off`, and a move for a short disk.
- **Tried.** Nothing yet.
- **A fix to try.** before a move leaves its old place, interrupt its `live` commands and save what they give, for up to the
  grace.
- **Test.** `checks/open-bugs/tests/drain-drops-live-output`, which is expected to fail.
