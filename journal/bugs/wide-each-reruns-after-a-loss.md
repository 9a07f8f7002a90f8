# wide-each-reruns-after-a-loss

Status: open
Part: 2
Summary: If thousands of finished items of an `each` are still unread, one lost engine can make all of them run again. Raise the `--memory` of the engine that runs the `each`.

- **Found by** [a run at full size](../where-the-time-goes.md), of 8,000 builds whose files were read only after the last.
- **How it shows.** Run `bench/scale/programs/main_job.flow` on 16 slots with commands that keep 300 kB, and kill one engine at 70% of the builds. Of 2,000 builds, 89 run again. Of 8,000, they start again from the first.
  With `--memory 2GiB`, 336 of the 8,000 do.
- **Cause,** by that experiment and by design. [Lineage](../lineage-of-items.md) gets a quarter of the memory for work, and then its oldest records go. A lost chunk with no record sends the whole `each` back.
- **A fix to try.** Page old records to disk, as the index of checkpoints is.
- **Test.** None yet.
