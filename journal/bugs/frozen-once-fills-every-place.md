# frozen-once-fills-every-place

Status: open
Class: B
Group: 11
Summary: A root is killed while its `once` commands have all the engines that the run can get. If the successor needs one more, to replay an earlier step, it gives up a frozen command for that or ends as `no_engine`.

- **Found by** a model, with random programs on real processes: 5 of 125 runs, with 1 to 3 places.
- **Cause.** A finished step's stored output is replayed by its hand-off, which needs an engine. Only a pool lets other items use a frozen command's runner.
  One that is awake, and waits for its input, is given back for the more urgent want (`coordinator/roster.rs`, `evict`). One that is still dormant keeps its place.
- **Tried.** Nothing yet. The rest of its group is in [frozen-once](../frozen-once.md).
- **A fix to try.** Lend the runner to the want, after which it lies dormant again. Only the orchestrator knows whether it meets that want's needs. Or replay
  a hand-off with no command left to run on its owner.
- **Test.** `checks/open-bugs/tests/frozen-once-fills-every-place`, which is expected to fail.
