# sign-off-asked-before-rebuild

Status: fixed

- **Found by:** a model.
- **How it showed:** A run asks for the sign-off of a build that isn't saved, if no step reads the answer. A retry before the
  build then runs it again, and the answer counts for another build than the one that was asked about.
- **Cause:** The planner didn't count an approval among the effects that wait for a sink's acknowledgement.
- **Fix:** It does.
- **Test:** `a_build_is_saved_however_an_approval_comes_to_wait_for_it` (crates/cli/tests/service/approved.rs).
- **Cost:** Not measured.
