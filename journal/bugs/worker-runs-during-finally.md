# worker-runs-during-finally

Status: fixed

**Found by** a model, testing commands.

**How it showed.** An idle worker on the root ran all through `finally`, and what it wrote on its way out survived the
clean-up.

**Cause.** Only attempts were waited for, and idle workers were stopped when the runner closed.

**Fix.** Stopping an engine's commands also stops its idle workers, which are waited for in the same way.

**Test.** `attempts::workers::the_roots_workers_are_gone_before_finally_starts`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
