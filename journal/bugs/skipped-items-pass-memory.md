# skipped-items-pass-memory

Status: fixed

- **Found by** a model.
- **How it showed.** The first item of a large `each` with `after` fails inside a `try`. Skipping the others takes far more
  memory than running them: the root passes `--memory`, and ends as `over_limit` where the failure should have been caught.
- **Cause.** `join_items` joins every item that is done in one loop (crates/core/src/execution/each/joining.rs:35-48).
  It opens each, at 3 KiB or more, and `note_joined` only marks it as due. Nothing is stowed again until `run_links`
  (each/linking.rs:252). Only the output's window ends that loop, and a skipped item puts nothing in it.
- **Elsewhere.** with no failure, if the first item is slow and the others give no files. 100,000 such items take 308 MiB of
  256, and 20,000 take 70 of 64, against 39 with a quick first item.
- **Fix.** Linked items are joined in batches, and stowed between them. See [the design](../true-costs.md).
- **Test.** `linked_items_that_are_all_skipped_at_once_are_joined_in_batches`.
