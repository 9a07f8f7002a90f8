# download-replaces-appended-file

Status: fixed

- **Found by:** a model.
- **How it showed:** `append` refuses to replace a file that holds anything, under `run` and `submit --wait`. With
  `--download` the file is replaced, with exit 0.
- **Cause:** The archive didn't say which sink had made a file.
- **Fix:** The journal notes `replace: true`, and the archive marks the file of any other `append`. Such a file replaces only
  an empty file or its own start.
- **Test:** `an_appended_file_replaces_only_its_own_start_unless_it_may_replace_anything`
  (crates/cli/tests/service/downloads.rs).
- **Cost:** The old file is read. An `append` of 0.3.0 is taken to lack `replace: true`. It takes a client and a service of
  0.4.0.
