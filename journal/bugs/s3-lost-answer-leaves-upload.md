# s3-lost-answer-leaves-upload

Status: fixed

Found by a model, testing connectors.

**How it showed.** If the answer to the beginning of an upload was lost, an empty upload stayed after a success.

**Cause.** The root looks for leftovers only if it has counted more uploads than it has published, and the repeat wasn't
counted.

**Fix.** An engine that has repeated such a request has the root count one more.

**Test.** `an_upload_whose_beginning_was_not_answered_is_removed`, in `crates/cli/tests/runs/transfers/stores.rs`.

**Cost.** None.
