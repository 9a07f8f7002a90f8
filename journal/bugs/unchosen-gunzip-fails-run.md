# unchosen-gunzip-fails-run

Status: fixed

- **Found by** a model, testing the fix of early-reader-takes-damaged-gzip.
- **How it showed.** A `gunzip` that only an untaken branch reads fails the run on input that isn't gzip, if a `take` is behind
  it. In 0.3.0 that run succeeded. Move the `gunzip` into the branch.
- **Cause.** The reader that waits for the checksum stood beside the `gunzip`, where it always runs.
- **Fix.** If only branches use the data, that reader is moved into them (`crates/lang/src/emit/branch_checks.rs`). What is left
  is [unchosen-gunzip-behind-each-fails](unchosen-gunzip-behind-each-fails.md).
- **Test.** `a_checksum_counts_only_if_a_branch_that_reads_the_data_is_taken`, in `crates/cli/tests/runs`.
- **Cost.** One more step for each check. Time was not measured.
