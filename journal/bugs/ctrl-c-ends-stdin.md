# ctrl-c-ends-stdin

Status: fixed

- **Found by:** a model, testing the run's state. A model worked on the fix.
- **How it showed:** Ctrl-C on `producer | offshoot run` was saved as the end of the input. `resume` ignored what it was
  given, and succeeded with a part.
- **Cause:** The signal kills the producer too, and a pipe can't say why it has ended.
- **Fix:** The end of anything but a regular file is saved, and shown to readers, only if the root has heard no stop
  signal 250 ms later. Comparing the input of a later `resume` instead would leave a `resume` with no input wrong, and
  would read an input that `resume` is promised not to need. A producer that is killed well before the root still looks
  as if it had finished.
- **Test:** `an_end_that_comes_with_a_signal_is_not_the_end_of_the_input` (crates/cli/tests/runs/faults/input.rs).
- **Cost:** A run that reads a pipe ends 250 ms later.
