# tar-hides-clash-of-items

Status: fixed

- **Found by:** a model.
- **How it showed:** Two items give different files at one path. A command and `write_files` refuse that, but `tar()` takes
  both, so whoever unpacks the archive gets only the last. Here the failed shard's report is lost, and the run exits with 0.
- **Cause:** Items were noted only in files that reach a command, and `tar` checked no paths.
- **Fix:** They are noted for `tar` too, which remembers each path with its item and a hash. [A form is
  left](endless-tar-forgets-paths.md).
- **Test:** `tar_refuses_files_that_could_not_all_be_unpacked` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** Items' files are hashed. Unless its files are from one listing, `tar` has no checkpoint after about 1,000 paths, and
  ends as `over_limit` at about a million with the default memory. Speed not measured.
