# emit-gives-killed-childs-file

Status: fixed

- **Found by** a model, testing the fix of [emit-daemon-drops-series](emit-daemon-drops-series.md), which it came with.
- **How it showed.** A Python wrapper whose child was killed exited with 247, and `emit` gave the child's half-written file.
- **Cause.** Only 129 to 192 counted as a kill.
- **Fix.** 129 to 254 do.
- **Test.** `attempts::emitted::files_that_a_kill_closes_are_not_given`, in `crates/cli/tests/runs`.
- **Cost.** None.
