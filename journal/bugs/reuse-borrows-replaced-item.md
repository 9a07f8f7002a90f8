# reuse-borrows-replaced-item

Status: fixed

- **Found by** a model, testing the fix of [reuse-borrows-replaced-result](reuse-borrows-replaced-result.md).
- **How it showed.** Three runs set an item to v1, v2 and v1, and it had a new number in the second. The third took the first run's
  result, so its report said v1 while v2 was live.
- **Cause.** A later attempt was looked for only under the result's old name.
- **Fix.** A run notes the results that it takes, and [only the last run is asked](../reuse.md#no-later-attempt).
- **Test.** `an_item_that_was_replaced_under_another_number_runs_again`, in `crates/cli/tests/runs/contract/reuse.rs`.
- **Cost.** A result that the last run didn't get to runs again.
