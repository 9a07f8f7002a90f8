# restored-service-cuts-append

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** After a service with s3:// state was restored from a backup, `submit --download` gave an `append` file as short as it
  was in the backup, as the finished output of a success, with exit 0.
- **Cause.** A file with the run's label was taken to be whole, but `append` labels its file from the start.
- **Fix.** A finished `append` must also be as long as the record says.
- **Test.** `a_restored_folder_that_lacks_what_its_run_went_on_to_give_says_so`, in `crates/cli/tests/service/restoring.rs`.
- **Cost.** With such state, a download is also refused if a later step has shortened that file. Speed not measured.
