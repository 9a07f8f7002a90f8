# item-gives-what-another-seeks

Status: fixed

- **Found by** a model, on real processes.
- **How it showed.** One item of an `each` gives a `write_files` behind it the file that a later item's `try` looks for. If
  the file appears first, the run fails with "both reads and writes". Otherwise the look finds it missing, as it was before
  the run, and the run succeeds.
- **Cause.** A sink depends on a look as a whole, as [try-missing-source-unclaimed](try-missing-source-unclaimed.md) has it.
  It doesn't know which item gave a file.
- **Weighed, not built.** If no dependence left an `each` by a stream, both orders would fail. But so would every program
  that makes only the outputs that are missing and saves them behind the `each`, with no race in it. Telling the root which item gave each
  file would need that to pass through every step in between, such as a second `each` over the missing names.
- **Fix.** In a program that has a look, a sink journals each path at which nothing was, before it puts something there. For a
  bucket, the request that checks for an object to keep already tells. A look passes over what a sink that depends on it has
  added, so both orders find it missing. With a file from before the run, both orders fail, as they did.
- **Test.** `a_look_passes_over_what_another_item_has_given_whichever_comes_first` in `crates/cli/tests/runs/saving/looking.rs`, and
  `a_look_passes_over_an_object_that_another_item_has_given` in `contract/objects.rs`.
