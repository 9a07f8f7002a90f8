# refused-root-says-nothing-ran

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** A run that had deployed ended as `invalid`, when the replacement for its dead root was refused.
- **Cause:** One root's refusal was passed on as the run's ending.
- **Fix:** It is `failed` if the run was interrupted or inherited. A resume that a user asked for is still `invalid`.
- **Test:** `a_run_whose_replacement_root_is_refused_has_failed_and_is_not_invalid`
  (crates/cli/tests/service/interruptions.rs).
- **Cost:** None; speed not measured.
