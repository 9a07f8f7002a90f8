# storm-of-texts-memory

Status: fixed

Found by a model, testing stress.

**How it showed.** 300 items that each read 4 MB with `text()` took up to 409 MiB.

**Cause.** The note's guess was that finished texts aren't counted. But the case passes once the sources' room is
bounded, so that was the excess, as in [storm-on-pool-memory](storm-on-pool-memory.md).

**Fix.** As there. With 3,000 items of 1 MB, the root peaked at 168 MiB in the first 25 s, where it had reached 1,881
MiB.

**Test.** `texts_that_end_together_take_turns`, in `crates/cli/tests/runs/transfers/memory.rs`.

**Cost.** As there.
