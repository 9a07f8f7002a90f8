# calm-run-redoes-work

Status: open

Found by a model, with the simulator.

**How it shows.** A run with no fault does some work twice, and its output is right. With seeds 770010305 and 770014440, a
command starts twice in a run in which only other commands were retried. With 811218162 (`--cached 30 --reuse`), 13 kB are
made again.

**Cause.** Not traced, and there may be more than one. No item gives way in these runs, so it isn't
[giving-way-restarts-command](giving-way-restarts-command.md).

**Tried.** Nothing yet.

**Test.** `open_bug_a_retry_restarts_another_reader_of_its_input`, in `crates/sim/tests/stories/waste.rs`, is expected to panic.
