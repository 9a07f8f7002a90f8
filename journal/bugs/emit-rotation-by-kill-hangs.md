# emit-rotation-by-kill-hangs

Status: fixed

- **Found by** a model, testing the fix of [emit-gives-file-of-hidden-kill](emit-gives-file-of-hidden-kill.md), which it
  came with.
- **How it showed.** An endless recorder that killed each segment's writer after starting the next gave no `emit` file,
  so `take(3)` hung.
- **Cause.** After one such kill nothing was given until the step ended.
- **Fix.** With `check: false`, the file is given once its series has a new one. A checked command is never stopped with its
  readers, so it can't be endless.
- **Test.** `attempts::emitted::a_recorder_may_stop_each_writer_by_a_kill_once_the_next_has_started`, in
  `crates/cli/tests/runs`.
- **Cost.** None.
