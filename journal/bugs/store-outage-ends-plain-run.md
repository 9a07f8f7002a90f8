# store-outage-ends-plain-run

Status: fixed
Part: 3
Summary: A run with its state in a bucket ends when the store is away for 15 s, though nothing has taken it over. Its command is killed.

- **Found by** a model.
- **How it showed.** A run with its state in a bucket ends when the store is away for 15 s, though nothing has taken it over.
  Its command is killed.
- **Fix.** The root stops as before, waits for the store, and becomes a `resume` if the run is still its own. See
  [the entry](../store-outages.md), also for the runs that still end.
- **Tests.** The three `a_plain_run_…` in `crates/cli/tests/service/two_roots.rs`.
