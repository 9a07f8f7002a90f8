# orphaned-once-failure-forgotten

Status: fixed
Class: A
Group: 11

- **Found by** a model.
- **How it showed.** A protected `once` command fails just after its root's death. Its status and its last words are dropped,
  so its `try` never catches it, and the only way on is to run it again.
- **Likely cause.** crates/core/src/recorder/tape.rs, `has_failed`, discards any failure since "`resume` tries it again
  anyway". That isn't so of `once` and `live`.
- **Elsewhere.** a `live` command that fails then loses its last output. With `restart` it starts again, though "its own
  failure still ends the run".
- **Fix.** The tape of a `once` or `live` command keeps its failure, with its output and log, as it does a success. See [frozen-once](../frozen-once.md).
- **Test.** `checks/cases/orphaned-once-failure-forgotten`.
