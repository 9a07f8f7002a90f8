# finished-items-keep-cells

Status: fixed

Found by a model, testing stress.

**How it showed.** 600 linked items of 1,000 small files took 508 MiB.

**Cause.** A stream's queue of cells never gave its capacity back, and only its length is counted.

**Fix.** The queue shrinks when under a quarter of it is in use.

**Test.** `finished_items_give_up_the_room_of_their_files`, in `crates/cli/tests/runs/transfers/memory.rs`.

**Cost.** Speed not measured.
