# empty-by-lets-anyone-approve

Status: fixed

- **Found by:** a model.
- **How it showed:** A program lets a project's owners approve, but never the change's author. If the author is the only owner,
  `by` is an empty list. That is taken for no `by` at all, so any token may approve, the author's too.
- **Cause:** The compiler spelt a missing `by` as an empty list.
- **Fix:** A missing `by` is left out, and an empty one fails the run by name.
- **Test:** `nobody_may_answer_if_by_is_empty` (crates/cli/tests/service/approved.rs).
- **Cost:** `by: []` no longer means anyone.
