# wide-shared-stream-loses-engines

Status: fixed

Found by a model, with 2,500 engines on one machine.

**How it showed.** With no fault, engines that all read one open stream lost their leases, and the run could fail.

**Cause.** Each event on the stream took a look at every pair of its readers, on the threads that also renewed leases and shook hands.

**Fix.** See [thousands of engines](../thousands-of-engines.md).

**Test.** `engines/scale.rs` and `engines/overload.rs` in `crates/sim/tests/stories`, and `faults/overload/busy_root.rs` in
`crates/cli/tests/runs`.
