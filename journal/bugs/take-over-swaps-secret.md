# take-over-swaps-secret

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** After a take-over, the standby's own variable stood in for a secret that the submitter had sent.
- **Cause:** The record didn't say which secrets were sent.
- **Fix:** It does, and a served root that lacks one is refused. Runs of earlier releases have no such list.
- **Test:** `a_take_over_puts_nothing_in_place_of_an_upload_or_a_secret_that_stayed_behind`
  (crates/cli/tests/service/standbys.rs).
- **Cost:** Such a run has to be resumed by hand, even if the standby's secret is the same.
