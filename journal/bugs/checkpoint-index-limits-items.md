# checkpoint-index-limits-items

Status: fixed
Class: B
Group: 9

- **Found by** a model, by reading. It is what [indexes-still-grow](indexes-still-grow.md) left.
- **How it showed.** Each leaf of checkpoints on disk kept about 450 bytes in memory. At 64 MiB that ended a run as `over_limit` after roughly half a million `once` commands, and took memory from other work long before.
- **Fix.** Once the index has an eighth of the memory for work, neighbouring leaves on disk are joined in bundles of up to a sixteenth of it, each of which takes the index of two leaves.
- **Cost.** To need a bundled leaf writes its whole bundle out again. The index still grows, about 30 times as slowly at 64 MiB by arithmetic, and its end is still `over_limit`.
- **Tests.** `with_room_for_its_bundles_that_run_ends_well`, which is the run that used to end that way, and `many_entries_need_little_index_and_are_all_found`.
