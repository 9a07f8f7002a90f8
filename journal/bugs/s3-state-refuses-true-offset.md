# s3-state-refuses-true-offset

Status: fixed

- **Found by** a model, on real processes.
- **How it showed.** With the state in a bucket, `resume` asked for `--stdout-offset` and then refused the true count, in 8
  of 10 runs with kills. It named a larger one, which would have left out up to 16 MB. No release had it.
- **Cause.** Before it takes a run over, `resume` checks a copy that has the journal but no data. The segments that weren't
  fetched passed for segments that had been printed and removed.
- **Fix.** That first check goes by the journal alone.
- **Test.** `contract::objects::a_pipe_that_is_far_behind_goes_on_from_its_offset_with_the_state_in_a_bucket`, in
  `crates/cli/tests/runs`.
