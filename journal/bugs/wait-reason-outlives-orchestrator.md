# wait-reason-outlives-orchestrator

Status: fixed
Class: A
Group: 14

- **Found by** a model, on 0.5.0, with [`page-says-no-run-waits`](page-says-no-run-waits.md).
- **How it showed.** After the orchestrator was killed, a run still said that every host was full.
- **Cause.** A root kept the orchestrator's last word, and so did a parked run's row.
- **Fix.** Both say that the orchestrator doesn't answer, for as long as their connection to it is broken. No decision rests on that.
- **Test.** `lines::no_run_keeps_the_reason_that_an_orchestrator_gave_which_has_gone`.
