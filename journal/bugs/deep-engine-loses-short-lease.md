# deep-engine-loses-short-lease

Status: open
Part: 3
Summary: On an overloaded virtual machine, a busy tree of 8 levels with `--lease 2s` loses its deepest engines, which are then replaced.

- **Found by** CI, twice.
- **How it showed.** On an overloaded virtual machine, a busy tree of 8 levels with `--lease 2s` loses its deepest engines, which
  are then replaced.
- **Cause.** No lease may outlast the one above it, so each renewal travels down from the root, and is passed on at once. The
  margin was three quarters of a lease, less the delay of an ask and of a grant at every level. Below the root, both wait for
  the core's lock and for the runtime's two workers, which stream data also takes.
- **Tried.** Two changes are in, and widen the margin without ending the bug. A parent counts from the latest time at which an ask
  can have been sent, going by the quickest ask of the last lease. An engine with children asks twice as often. With threads
  stalled at random, on a machine at a load of 170, level 8 had this much of its 2 s left at a renewal, in one run each:

  | Median, and 10th percentile | Before | After |
  |---|---|---|
  | Stalls of up to 150 ms | 0.81 s, 0.35 s | 1.15 s, 0.70 s |
  | Stalls of up to 300 ms, on a full link | 0.72 s, 0.38 s | 0.93 s, 0.58 s |

  All four runs lost engines. A grant still took about 0.1 s a level. Next to try: pass grants down on a thread apart from the
  core, as the root answers asks.
- **Found on the way.** Orphans lapse from the deepest up, so one could take a waiting replacement for its child, and lose it a
  moment later. An engine in the last hundredth of its lease now asks for no engine until it is renewed.
- **Cost.** Twice the asks from engines with children, and more grants to those. The clocks' rates now matter over two leases,
  not one. No message has changed.
- **Test.** `check_busy_tree` (crates/cli/tests/runs/faults/orphans.rs) shows it by chance, and with such stalls. The margin is
  tested by `late_asks_at_every_level_leave_a_deep_engine_most_of_its_lease` and the story after it
  (crates/sim/tests/stories/silences.rs).
