# restart-mixes-warm-dormant-engines

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** Two teams' runs work on engines that were warm. The machine with their roots and the orchestrator
  restarts. The new orchestrator files both dormant engines under one of the runs, so the other can't wake its own, and its
  frozen `once` command is lost.
- **Likely cause.** All warm machines of an earlier orchestrator share its session.
  crates/orchestrator/src/scheduler/dormancy.rs:77 gives that whole session the id of whichever run reported last, and :246
  then finds runners in it by number alone (read).
- **Elsewhere.** By the same reading, one run's keys are posted to the other team's dormant process, which only the
  countersign then makes exit. `end_runners_of_earlier_roots` and `discard` end other runs' dormant engines.
- **Tried.** Nothing yet.
- **A fix to try.** Keep the run's id with each runner, and not with its session.
- **Test.** `checks/open-bugs/tests/restart-mixes-warm-dormant-engines`, which is expected to fail.
