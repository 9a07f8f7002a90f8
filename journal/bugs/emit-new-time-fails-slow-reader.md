# emit-new-time-fails-slow-reader

Status: fixed

- **Found by** a model, testing the fix of [emit-recycled-file-wrong-bytes](emit-recycled-file-wrong-bytes.md), which it
  came with.
- **How it showed.** A command that dated its `emit` files back at its end failed if their reader was slow.
- **Cause.** Any new time was taken for a write.
- **Fix.** A time from before the file was complete is none, if the file still has its name: under that, a write is
  reported.
- **Test.** `attempts::emitted::a_complete_file_may_be_dated_back_but_not_filled_again_under_another_name`, in
  `crates/cli/tests/runs`.
- **Cost.** A file that waits for its reader takes its path's length in memory. Speed not measured.
