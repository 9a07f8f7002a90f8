# store-outage-ends-plain-run

Status: open
Part: 3
Summary: A run with its state in a bucket ends when the store is away for 15 s, though nothing has taken it over. Its command is killed.

- **Found by** a model.
- **How it showed.** A run with its state in a bucket ends when the store is away for 15 s, though nothing has taken it over.
  Its command is killed.
- **Likely cause.** crates/engine/src/root/ownership.rs:32.
- **Elsewhere.** a served run spends one of its resumes.
- **Tried.** Nothing yet.
- **A fix to try.** the root must stop its engines' leases, but need not exit. Let it wait for the store, take the run over
  again if nobody has, and thaw.
- **Mind.** journal/two-roots.md rejected a root that freezes, since it can't take a cancel or keep `--timeout`. RES-7 and
  `a_root_that_cannot_reach_its_state_stops_but_one_that_was_only_paused_carries_on` want it to exit. A served root must go
  on exiting: the older `outage-drops-finally` waits for its command to start again.
- **Test.** `checks/open-bugs/tests/store-outage-ends-plain-run`, which is expected to fail.
