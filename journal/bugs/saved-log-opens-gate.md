# saved-log-opens-gate

Status: fixed

- **Found by:** a model, by reading.
- **How it showed:** `after: [tests | write("log")]` was accepted, and let its step go ahead after a failure that a `try` had
  caught.
- **Cause:** The check of gates didn't follow an outcome through a sink.
- **Fix:** It does, and refuses the gate unless the same `after` names the `failures`, or something that fails with the tests.
- **Test:** `saving_the_log_of_failed_tests_opens_no_gate` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
