# slot-wait-never-ends

Status: fixed
Class: B
Group: 18

- **Found by** a model, on real processes, in every run. It came with the fix of [pool-passes-slots](pool-passes-slots.md), and was never released.
- **How it showed.** Programs that 0.5.0 finished ran past their `--deadline`, until their `--timeout`: an unchecked printer with `head` in the same slot, an unchecked server
  with its client, and a `live` command's reader behind a job that waited for it.
- **Cause.** Only holders that the program calls endless were made to share, and nothing bounded the wait behind any other.
- **Fix.** A holder that has kept such a step waiting for the whole deadline is taken for endless (`crates/core/src/placement/patience.rs`). The run names both steps
  when the wait begins and when it ends, once for each pool.
- **Cost.** Those programs take a `--deadline` longer than in 0.5.0. A command that is merely slower than that shares its slot, which is part of
  [jammed-pool-shares-a-slot](jammed-pool-shares-a-slot.md).
- **Test.** `a_wait_behind_a_command_that_may_be_waiting_itself_ends_after_the_deadline`, in `crates/sim/tests/stories/named_pools/slots.rs`, and one of real processes in
  `crates/cli/tests/runs/contract/named_pools.rs`.
