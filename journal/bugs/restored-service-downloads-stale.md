# restored-service-downloads-stale

Status: fixed

- **Found by** a model, with a random campaign of backups and restores.
- **How it showed.** After a service with `s3://` state was restored, `submit --download` gave an uploaded file as the new output, and left
  other files and `stdout` out, with exit 0.
- **Cause.** The record was newer than the run's folder. An upload was told by its change time, which a restore renews.
- **Fix.** With such a record, each written file must be there, with the run's label or with the size and time that the record has. A
  submission that waits also checks the length of `stdout` against the record.
- **Test.** `a_restored_folder_that_lacks_what_its_run_went_on_to_give_says_so`, in `crates/cli/tests/service/restoring.rs`.
- **Cost.** A backup that keeps neither labels nor exact times has its downloads refused. One more request for each `submit --wait`. Speed not
  measured.
