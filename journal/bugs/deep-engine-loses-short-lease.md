# deep-engine-loses-short-lease

Status: fixed

- **Found by** CI, twice.
- **How it showed.** On an overloaded virtual machine, a busy tree of 8 levels with `--lease 2s` lost its deepest engines.
- **Cause.** Each renewal travelled down from the root, so the delays of all levels added up. Below the root it also waited for the
  core's lock, and for the two workers that stream data takes.
- **Tried first.** A parent counts from the latest time at which an ask can have been sent, and an engine with children asks twice as
  often. With threads stalled for up to 150 ms at a load of 170, level 8 then had 1.15 s left at the median, where it had 0.81. With up
  to 300 ms on a full link it had 0.93 s, where it had 0.72. All four runs lost engines.
- **Found on the way.** Orphans lapse from the deepest up, so one could take a waiting replacement for its child, and lose it a
  moment later. An engine in the last hundredth of its lease asks for no engine until it is renewed.
- **Fix.** See [a lease's margin at any depth](../lease-depth.md).
- **Tests.** `a_parent_and_its_child_that_are_busy_for_longer_than_the_lease_keep_their_command`, `check_busy_tree`, and those of
  [short-stalls-lose-deep-engines](short-stalls-lose-deep-engines.md).
