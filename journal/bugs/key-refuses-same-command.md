# key-refuses-same-command

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** The very same `submit --key` was refused, since its download's folder had appeared inside its upload.
- **Cause:** The request's digest covered the archive's bytes.
- **Fix:** It leaves the upload out, as it does secrets. Stored runs are compared by their stored submissions.
- **Test:** `the_same_command_with_the_same_key_gives_the_same_run_though_its_download_is_in_its_upload`
  (crates/cli/tests/service/repeats.rs).
- **Cost:** A repeat with other uploaded files now gives the earlier run, where it was refused.
