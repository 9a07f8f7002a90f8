# outage-at-layout-fails-run

Status: fixed
Class: B
Group: 2

- **Found by** a model, which began an outage at each kind of request to the store, and compared the result with 0.5.0's. No release has it.
- **How it showed.** The store was away while an engine fetched a command's `files` or `shared` files. The served run failed for good, and `finally` was told so. 0.5.0 resumed it.
- **Cause.** Once [a failure carried its kind](../rule-failed-stays-failed.md), whatever made words of an error on the way lost the outage. `ReadError` and `CommandOutcome` had no place for it.
- **Fix.** Both have one. It also serves the fetch of a checkpoint, which failed the same way in an outage of 112 s, and `mounted` files, which outlasted that one.
- **Test.** The case of this name. The checkpoint was tried by hand, before and after, since it takes two minutes.
