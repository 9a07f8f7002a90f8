# emit-overflow-ends-run

Status: fixed

**Found by** a model, testing commands.

**How it showed.** With `emit`, writes to files that the glob doesn't match fill the kernel's queue of changes: a stall of 2
s, or a busy machine, ends the run with "No buffer space available".

**Cause.** Every write in the folder was queued by the kernel, which holds 16,384 changes.

**Fix.** Writes are no longer asked for. A change to a complete file shows when its writer closes it, and a file that may
have been opened before its folder was watched has a watch for one write. The queue is also drained ahead of the slow work.
Carrying on after an overflow was rejected: a file that was made and removed meanwhile would be lost in silence. So 16,384
opens and closes while the engine stands still do end the run, with the setting's name.

**Test.** `attempts::emitted::many_writes_while_the_engine_is_paused_do_no_harm`, in `crates/cli/tests/runs`.

**Cost.** Opening a complete file for writing fails the step even if nothing is written. Speed not measured.
