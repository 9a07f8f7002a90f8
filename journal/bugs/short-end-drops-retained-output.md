# short-end-drops-retained-output

Status: fixed

- **Found by** a model, with the simulator.
- **How it showed.** A finished command ran again with no fault, for the retry of a later one (961018823).
- **Cause.** Its output was retained, but its reader had stopped, so no end was sent. The hand-off's last checkpoint then differed from the
  stream by that end alone, and the stream was emptied.
- **Fix.** A retained stream that lacks only a short end takes it, and keeps its data.
- **Test.** `what_is_retained_outlasts_a_producer_that_was_stopped_short`, in `crates/sim/tests/scarcity.rs`.
