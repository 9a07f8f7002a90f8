# download-opens-private-folder

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** A folder of mode 700 was 755 after `submit --download`, if the sink was `write_files(".")` or the folder was
  there already.
- **Cause.** The archive had no entry for `.`, so each folder in it passed for an output's own. And a download had its own rule
  for the modes of folders.
- **Fix.** The archive has that entry, and a download shares the rule of `write_files`.
- **Test.** `a_private_folder_is_private_after_a_download`, in `crates/cli/tests/service/downloads.rs`.
- **Cost.** With `write_files(".")`, a download follows none of the submitter's links, as `run` doesn't.
