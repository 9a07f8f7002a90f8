# each-reader-same-name-hangs

Status: fixed

Found by a model, testing record.

**How it showed.** With engines scarce, `let x = ... | each(n => sh() on engine()) | sh() on engine()` hangs for ever,
past --deadline: the reader keeps the place that its items need.

**Cause.** The broker lined claims up by their names without items, which made `movie[0]/sh` a later item of its reader,
`movie/sh`.

**Fix.** The brackets stay in that name.

**Test.** `items_go_before_a_reader_that_has_their_name`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** None known; speed not measured.
