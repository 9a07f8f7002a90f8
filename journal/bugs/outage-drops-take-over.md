# outage-drops-take-over

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A standby that met an outage skipped a run, and removed the list that named it.
- **Cause:** Any error was taken for a state that holds no run.
- **Fix:** Only a store's answer says that. After an error the list stays, and is tried again.
- **Test:** `a_take_over_that_meets_an_outage_is_tried_again` (crates/cli/tests/service/standbys.rs).
- **Cost:** `POST /v1/take-overs` gives 500 and not 422 for a state that can't be read.
