# resume-restarts-main-for-recut

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on the fix.
- **How it showed:** With no fault, a `resume` started all of `main` a second time, and so killed its `once` and `live` commands.
- **Cause:** An `each` on another engine replayed items for one reader, with new stamps. A sink that was further on went back a
  barrier at a time. The barrier at which the stream had been sought was never sent, so the last step went to offset 0, below what
  was acknowledged.
- **Fix:** With no barrier left, a reader of another engine's stream first goes back to where that stream's data begins.
- **Test:** `a_replay_for_one_reader_on_resume_does_not_restart_the_run_for_another`
  (crates/cli/tests/runs/faults/again.rs).
- **Cost:** A reader whose data differs from the very start is checked once more. Speed not measured.
