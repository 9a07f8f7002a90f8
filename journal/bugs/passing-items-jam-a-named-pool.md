# passing-items-jam-a-named-pool

Status: open
Part: 3
Summary: If items that started early fill a named pool, and half of `--spool` can't hold their output, each earlier item waits 15 s for a slot. Raise `--spool`, or keep `width` within the pool's slots.

- **How it showed.** The program of `items_that_passed_others_jam_a_pool_only_once`, with `let workers = pool(size: 3)` and `width: 6`, takes 375 s in the simulator. On a pool with no name it takes 18. The output is right.
- **Likely cause.** By reading: as in [a pool with no name](passing-items-jam-a-pool.md), but `relieve_still_pools` has each earlier item share a slot before `preempt_pools` makes a later one give way. So the pool never goes
  back to input order.
- **On real processes.** That entry's files, on a named pool of 4 with `width: 8`, had begun 11 of 60 commands after 50 s. Before files went by their sizes, the run took 2 s. With `width: 4` it takes 5.
- **Likely fix.** Let a ranked pool whose first waiting user precedes all that run give way first.
