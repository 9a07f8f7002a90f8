# reuse-redates-files

Status: fixed

- **Found by** a model, comparing runs with `--reuse` to fresh ones.
- **How it showed.** A command set the times of its files, which went to `tar(times: true)`. With `--reuse`, the archive had
  today's date, and so other bytes.
- **Cause.** Reused files are dated now, so that `make` takes them for newer than their sources.
- **Fix.** A command whose files reach such an archive isn't reused.
- **Test.** `files_whose_times_are_packed_keep_those_that_their_command_gives`, in `crates/cli/tests/runs/contract/reuse.rs`.
- **Cost.** That command runs again.
