# live-backup-downloads-nothing

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** A run with local state ended between the backups of its folder and of the database. After the restore,
  `submit --wait --download` gave nothing, with exit 0.
- **Cause.** Nothing compared the row's success with the folder.
- **Fix.** `stdout` and `outputs` of a success give 409 unless the folder has that ending too.
- **Test.** `a_folder_that_is_older_than_its_runs_success_gives_no_outputs`, in `crates/cli/tests/service/restoring.rs`.
- **Cost.** One small read for each such request. Runs that an earlier release accepted aren't checked.
