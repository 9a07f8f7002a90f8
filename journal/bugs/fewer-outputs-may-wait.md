# fewer-outputs-may-wait

Status: open
Class: C
Group: 9
Summary: About 60,000 outputs can wait for a running command at 256 MiB, and 11,000 at 64. More end the run as `over_limit`. 0.4.0 let 100,000 wait, but passed `--memory` to do so.

- **Found by** a model, while testing the fix of `waiting-outputs-pass-memory`.
- **Cause.** A waiting output stays in memory, and takes about 3.3 KB with its commit. See [the measurements](../true-costs.md).
- **Way round.** `resume` with more `--memory`: 450 MiB is enough for 100,000.
- **A fix to try.** Leave an `each`'s acknowledged sinks out of its committed checkpoint, and compact without decoding a whole commit.
  To have no limit, keep the cut on disk.
