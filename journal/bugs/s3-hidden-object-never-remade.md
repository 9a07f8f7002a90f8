# s3-hidden-object-never-remade

Status: fixed

- **Found by:** a model, testing files and object storage.
- **How it showed:** If a clean-up removed the hidden `.offshoot-` objects of an interrupted run, every `resume` failed, though
  the command that made them could run again.
- **Cause:** A settled copy held only a locator.
- **Fix:** Locators are never settled, so their producer runs again. See [unfinished uploads](../unfinished-uploads.md).
- **Test:** `an_output_that_is_not_approved_is_in_no_object_and_is_made_again_once_it_has_expired`
  (crates/cli/tests/runs/transfers/staging.rs), and `checks/cases/s3-hidden-object-never-remade`.
- **Cost:** `resume` repeats such work even if its uploads are still there.
