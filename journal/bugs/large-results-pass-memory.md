# large-results-pass-memory

Status: fixed

Found by a model, testing the connectors.

**How it showed.** Sixty items that each got a value of 3 MB from their engines took the root to 180 MB under `--memory
64MiB`.

**Cause.** A value is never cut, so any credit at all let a producer send a whole one.

**Fix.** A producer announces a value that is larger than its window and than a quarter of a chunk. The consumer admits such
values in turn: a quarter of its buffer at a time, or one alone when the spool has done what it can.

**Test.** `large_values_from_many_engines_come_in_turn`, in `crates/cli/tests/runs/transfers/memory.rs`.

**Cost.** One round trip for each such value, and a new message between engines. Speed not measured.
