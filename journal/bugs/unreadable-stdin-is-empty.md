# unreadable-stdin-is-empty

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** With standard input open only for writing, as `nohup` leaves it, the run replaced its output with
  nothing and succeeded.
- **Cause:** Rust's `Stdin` turns EBADF into an end.
- **Fix:** The descriptor is read directly.
- **Test:** `an_input_that_cannot_be_read_is_not_an_empty_one` (crates/cli/tests/runs/faults/input.rs).
- **Cost:** None.
