# branch-keeps-discarded-attempt

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A test that `if deploy.status == 0` or a `try`'s `ok` had chosen kept its pass when the deployment
  ran again.
- **Cause:** As in [after-keeps-discarded-attempt](after-keeps-discarded-attempt.md).
- **Fix:** The same.
- **Test:** `so_is_a_branch_that_its_status_chose` (crates/sim/tests/stories/following.rs).
- **Cost:** The same.
