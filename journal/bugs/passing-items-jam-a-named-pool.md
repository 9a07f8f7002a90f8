# passing-items-jam-a-named-pool

Status: fixed

- **How it showed.** The program of `items_that_passed_others_jam_a_pool_only_once`, with `let workers = pool(size: 3)` and `width: 6`, took 375 s in the simulator, against 18 on a pool with no name. The output was right.
- **Cause.** As in [a pool with no name](passing-items-jam-a-pool.md), but `relieve_still_pools` had each earlier item share a slot before `preempt_pools` could make a later one give way. So the pool never went
  back to input order.
- **Fix.** A ranked pool that only such items hold isn't relieved, so one of them gives way: `is_jammed_by_passers`. The story now takes 18 s with either pool.
- **What remains.** The first jam still costs a lease, as it does there.
