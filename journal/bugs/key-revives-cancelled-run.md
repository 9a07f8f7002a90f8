# key-revives-cancelled-run

Status: fixed

- **Found by** a model, testing restores of the replicas' database.
- **How it showed.** A run is cancelled in the queue, and a restore then forgets it. The same `submit --key` brings it back under
  its id but without its cancel, so it starts its `once` deployment and succeeds.
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_forgotten_run_that_was_cancelled_in_the_queue_does_not_come_back` (crates/cli/tests/service/forgotten.rs).
