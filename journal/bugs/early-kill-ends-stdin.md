# early-kill-ends-stdin

Status: fixed

- **Found by:** a model, from a gap that the fix of [ctrl-c-ends-stdin](ctrl-c-ends-stdin.md) left. A model worked on the fix.
- **How it showed:** The producer of `stdin()` died over 250 ms before the root was stopped. `resume` was given the whole
  input, and succeeded with the part.
- **Cause:** A pipe does not say why it ended, and `resume` read no input once the end was saved.
- **Fix:** `resume` compares any input that it is given with a saved one that has ended, before it starts anything, and
  refuses one that differs or goes on. The saved end may be acknowledged, so it can't carry on with the longer one. It waits
  5 s for a first byte, since an inherited pipe may never give one. Input that begins later is compared while the run goes
  on, and keeps it from succeeding. Input that begins only after the run has ended is still unseen: waiting for it would
  hang every `resume` under `ssh`.
- **Test:** `resume_refuses_more_input_than_there_was_before_its_saved_end` (crates/cli/tests/runs/faults/input.rs).
- **Cost:** Such a `resume` reads its input once, or starts 5 s later if that is an open and silent pipe.
