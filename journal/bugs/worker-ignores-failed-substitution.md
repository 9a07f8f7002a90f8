# worker-ignores-failed-substitution

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** A worker whose model came from a `<(gunzip ...)` that failed answered every item, and so did a service.
- **Cause.** The shell acts on the note of a failed substitution after its current command, which here never ends. Nobody
  else read the note, and a service's was thrown away with those of `ready`.
- **Fix.** The note is read with each answer, which fails the item and stops the worker. Services and `ready` leave notes of
  their own. A service's fails the step, once it is ready and again before it is stopped.
- **Test.** `attempts::scripts::a_failed_substitution_counts_in_a_worker_and_in_a_service`, in `crates/cli/tests/runs`.
- **Cost.** One more file look-up for each item of such a script. Speed not measured.
