# restart-forgets-quota

Status: fixed

Found by a model, testing operations.

**How it showed.** After a restart, an orchestrator with `--backend command` no longer counts running engines toward
--quota, and starts as many again.

**Cause.** A listed machine was held with empty needs, which its run's claim didn't correct.

**Fix.** The claim corrects them, and nothing starts meanwhile: see
[restart-passes-capacity](restart-passes-capacity.md).

**Test.** `a_machine_that_was_found_counts_as_the_kind_that_its_run_says`, in
`crates/orchestrator/tests/model/restarts.rs`.

**Cost.** None known; speed not measured.
