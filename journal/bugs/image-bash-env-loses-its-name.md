# image-bash-env-loses-its-name

Status: fixed

- **Found by:** a model, testing images and limits.
- **How it showed:** The file in an image's `BASH_ENV` found `BASH_SOURCE` empty, if the script used `source`.
- **Cause:** Only the command's own `env` was searched for `BASH_ENV`.
- **Fix:** Its whole environment is.
- **Test:** `the_file_in_an_images_bash_env_knows_its_name` (crates/cli/tests/images/commands.rs).
- **Cost:** None. Speed not measured.
