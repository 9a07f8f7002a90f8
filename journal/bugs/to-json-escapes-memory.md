# to-json-escapes-memory

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** Four `to_json` steps on lines of 4 MB of control characters took 105 of 64 MiB.
- **Cause:** Each line, six times as long as its item, was built and emitted whole.
- **Fix:** The line of an item over 256 KiB goes through a temporary file, and leaves in parts. Asking the budget for six
  times the input was tried first, and changed nothing: the whole lines then waited in the streams.
- **Test:** `lines_that_json_makes_six_times_as_long_take_turns` (crates/cli/tests/runs/meanings/memory.rs).
- **Cost:** Long lines touch the disk. Speed not measured.
