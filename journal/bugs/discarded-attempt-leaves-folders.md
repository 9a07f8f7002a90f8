# discarded-attempt-leaves-folders

Status: fixed

Found by a model, testing sources and sinks.

**How it showed.** After a lost engine or a retry, a run that exits with 0 leaves empty output folders that only the
discarded attempt named, such as a release that was never made. A `write` whose `after:` fails leaves its folder too.

**Cause.** A sink made its folders when it started, and nothing removed them.

**Fix.** `write` and `write_files` make them at their commit, and stage in the nearest folder that exists. `append`
still shows its empty file at once, and removes the folders that it made along with that.

**Test.** `an_attempt_that_is_discarded_leaves_no_folder` and `an_output_that_never_appears_leaves_no_folder`, in
`crates/cli/tests/runs/saving/sinks.rs`.

**Cost.** An output's folder appears later.
