# restored-bucket-gives-partial-download

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The bucket is restored from a backup that is older than a run's success. `submit --download` then exits
  with 0 and only some of the outputs. With local state, the same restore gives 409.
- **Likely cause.** crates/service/src/queue/mod.rs:415 skips `check_folder` for any state in a bucket.
  `BackedUpOutputs::read` then gives what was finished at the backup.
- **Elsewhere.** none found.
- **Tried.** Nothing yet.
- **A fix to try.** for a row that has succeeded, demand the state's note of its success.
- **Test.** `checks/open-bugs/tests/restored-bucket-gives-partial-download`, which is expected to fail.
