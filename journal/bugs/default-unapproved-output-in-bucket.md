# default-unapproved-output-in-bucket

Status: fixed

- **Found by:** a model, testing defaults.
- **How it showed:** An output whose `after:` had failed lay whole beside its destination, as `.offshoot-*`, for anyone who may
  read that folder.
- **Cause:** A hand-off staged its result as a finished object.
- **Fix:** It goes into an unfinished upload at its final key, or else to the sink. See [unfinished
  uploads](../unfinished-uploads.md).
- **Test:** `an_output_that_is_not_approved_is_in_no_object_and_is_made_again_once_it_has_expired`
  (crates/cli/tests/runs/transfers/staging.rs).
- **Cost:** Results that are filtered go by way of their sink. Those that are joined in one object are copied only once it is approved.
