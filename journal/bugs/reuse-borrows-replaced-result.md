# reuse-borrows-replaced-result

Status: fixed

- **Found by** a model, trying to break the fix of [reuse-takes-replaced-result](reuse-takes-replaced-result.md).
- **How it showed.** As that bug, if the third run had a new item before the one that went back to its old input.
- **Cause.** Only a step's own results were checked, and not those that it took from another item.
- **Fix.** Both are.
- **Test.** `another_item_takes_no_result_that_a_later_run_has_replaced`, in `crates/cli/tests/runs/contract/reuse.rs`.
- **Cost.** An item whose old number a later run has used for another item runs again.
