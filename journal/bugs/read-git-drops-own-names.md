# read-git-drops-own-names

Status: fixed

- **Found by:** a model, testing `mounted` and `read_git`.
- **How it showed:** A commit's `.offshoot` folder was missing from `read_git`, with no message.
- **Cause:** The checkout was walked by `**`, which passes over what looks like a run's own folder.
- **Fix:** `Glob::everything` passes over nothing.
- **Test:** `files_that_look_like_a_runs_own_are_part_of_the_commit` in crates/cli/tests/runs/transfers/git.rs.
