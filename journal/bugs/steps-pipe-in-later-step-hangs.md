# steps-pipe-in-later-step-hangs

Status: fixed

**Found by** a model, testing commands.

**How it showed.** A later one of `steps` that opens a named pipe waits for ever: the pipe is still in the folder, with no
writer.

**Cause.** The pipe's name stayed in the folder, with no writer.

**Fix.** The names are removed before the next step.

**Test.** `attempts::forced_ends::a_later_step_finds_no_named_pipe_to_wait_at`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
