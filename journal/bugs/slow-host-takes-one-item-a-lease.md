# slow-host-takes-one-item-a-lease

Status: fixed
Class: B
Group: 8

- **How it showed.** One engine of a pool is on a host with a slow link, and the others are busy with long or `live` commands. Waiting items then start one for each `--lease`, or more slowly, though that engine is idle and they move next to no data. A run that 0.5.0 ends in seconds can reach its `--timeout`.
- **Found by** a model, in every run of three programs. A named pool has two engines, and one host sends at 10 Mbit/s. Twenty checks that print three bytes each
  started at 0, 10, 20 and 30 s, until the run ended as `over_limit` at its `--timeout` of 60 s. On the same link 0.5.0 started all within 0.3 s, as this
  build does on a sound link. With a `live` command on the other engine, four checks started at 0, 12.5, 22.5 and 32.5 s.
- **Promise.** `docs/data-movement.md`: a slow host "gets no pool's items that its link can't keep up with". These are items that it can keep up with.
  The changelog: "A host with a slow link no longer holds up a run." B11: work crosses "without stalling".
- **Cause.** In `crates/core/src/placement/choking.rs`:
  - `choke_members` chokes a member if the next item's kind has no appetite (`appetite.is_none_or`), and `has_sound_member` counts a member that is busy for good.
  - `note_appetite` learns only from items that end on sound hosts. So the items that do get through teach it nothing.
  - The way out, `is_stuck`, counts from `pool.placed_at`, which the one item that it lets through sets anew. The wait is the longer of a lease and twice
    `turn_length`, so after builds of ten minutes the first check waits for twenty (from reading).
  - The member isn't replaced either, since that needs `appetite.is_some()`.
- **Fix.** [Passing over](../slow-hosts.md#passing-over-only-while-that-is-sooner) lasts only while a sound slot should be free sooner. What an item moves is learnt on a slow host too.
- **Test.** `items_of_a_new_kind_pass_through_a_slow_host_while_the_other_is_busy` in `crates/sim/tests/slow_hosts.rs`.
