# checkpoint-index-limits-items

Status: open
Class: B
Group: 9
Summary: In a run with neither `stdin()` nor a `live` command, the index of checkpoints grows with the saved items.

- **Found by:** a model, by reading. It is what [indexes-still-grow](indexes-still-grow.md) left.
- **How it shows:** Each leaf of checkpoints on disk keeps about 450 bytes in memory. At 64 MiB, 5,244 `once` commands left 472
  leaves, so the 28 MiB would be full after roughly half a million. Long before that, the run has less memory for other work.
- **Cause:** The index of leaves has one level, and items are retired only behind `stdin()` or a `live` command.
- **Tried:** Counting it, so that the run ends by name and doesn't pass `--memory`.
- **Test:** `an_index_of_checkpoints_that_fills_the_memory_ends_the_run` shows the ending.
