# moved-data-splits-outputs

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** After the data folder was moved or copied, a resumed run wrote under the old path, and its download
  lacked that.
- **Cause:** The record and the ledger have absolute paths.
- **Fix:** A served root whose run began in another data folder is refused if its state is local, and otherwise fails at its
  first relative path. Downloads translate the old paths.
- **Test:** `a_copied_data_folder_gives_what_is_finished_and_never_writes_in_the_original`
  (crates/cli/tests/service/interruptions.rs).
- **Cost:** Such a run resumes only once the old path is a link to the new one.
