# large-argument-copied-per-engine

Status: fixed

Found by a model, testing the data path.

**How it showed.** A 12 MB text that was an argument of 48 hand-offs took the root to 581 MiB.

**Cause.** Each order was encoded into a copy of its own, which waited until its peer had it.

**Fix.** The encoder shares the memory of every text of 16 KiB or more among an order's arguments, at any depth. For a
large list of small values, see [some-memory-uncounted](some-memory-uncounted.md).

**Test.** `an_argument_of_many_engines_is_in_memory_once`, in `crates/cli/tests/runs/faults/overload.rs`.

**Cost.** None.
