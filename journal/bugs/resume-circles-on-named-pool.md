# resume-circles-on-named-pool

Status: fixed

Found by a model, testing record.

**How it showed.** After `resume` with engines scarce, a run with a named pool starts and gives back an engine every 1.5
s for ever, and never runs the step that it waits for.

**Cause.** The forecast took later users' requests for a saved command's engine, and held the waiting step again each
time.

**Fix.** While engines are short, a want that has been passed on is never held again.

**Test.** `a_resumed_run_does_not_wait_for_a_saved_command_on_a_named_pool`, in
`crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** An engine may idle where it would have been asked for later.
