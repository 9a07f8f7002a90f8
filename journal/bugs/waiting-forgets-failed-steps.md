# waiting-forgets-failed-steps

Status: fixed

- **Found by:** a model.
- **How it showed:** With `keep_going`, a step fails while a served run waits for an approval. The root that ends for the wait
  forgets the failure, and the answer runs the step again. So a test that failed lets the release through with exit 0, and a
  failed `once` command stops the approved one.
- **Cause:** A root ended for the wait though it alone knew of a failure.
- **Fix:** Engines report whether they hold one, and the root then stays. A root that is killed is
  `killed-root-forgets-failed-steps`.
- **Test:** `a_run_keeps_its_root_while_that_holds_a_failure` (crates/cli/tests/service/approved.rs).
- **Cost:** Such a run keeps its place while it waits.
