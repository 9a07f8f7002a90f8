# emit-merged-opens-fail

Status: fixed

- **Found by** a model, as what remains after the fix of [emit-gives-file-still-open](emit-gives-file-still-open.md).
- **How it showed.** A job that holds its `emit` file open, and opens it again before and after a later one appears,
  fails the step with "changed after it was complete" if the engine is held up for all of that time.
- **Cause.** With its first two opens merged, the reports are those of a command that has closed the file and then
  changed it, but for a last close that may be merged too.
- **Tried.** Passing every change that came before the engine looked would let a command that does break its series pass
  or fail by timing. Reports of writes don't part the first two opens.
- **Fix.** A command now [declares its files](../emit.md). Opens are no longer watched.
- **Test.** `attempts::emitted::opens_and_writes_while_the_engine_is_paused_do_no_harm`, in `crates/cli/tests/runs`, and
  `checks/cases/emit-merged-opens-fail`.
- **Cost.** `emit` without `emit_when` is refused.
