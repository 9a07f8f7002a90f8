# item-queued-for-ever-beside-slow-host

Status: fixed
Class: B
Group: 8

- **How it showed.** One engine of a pool is on a host with a slow link. A small item is then queued behind a long or `live` command on the other engine, and waits for as long as that runs, while the slow host's engine is idle. If that command goes on until the item is done, or for ever, the run hangs, and `--deadline` doesn't end it.
- **Found by** a model, in 11 of 11 runs, with and without `live`. A named pool has two engines on two hosts, and one sends at 10 Mbit/s. After thirty short items, a feed starts on the
  pool, and then one `echo`. `status` said "waits for its turn" until the `--timeout`, at twice the `--deadline`. It passes on a sound link, and in 0.5.0 on
  the slow one. With a third host that was free it passed in 3 of 3 runs, in which the slow one may have had no engine.
- **Promise.** B11: work crosses "without stalling". LANG-8: steps that wait for each other on a named pool still finish. `choking.rs` itself: "A pool that gets nowhere
  without its choked members uses them."
- **Cause.** After short items, `gains_by_queueing` in `crates/core/src/placement/lanes.rs` sends the item ahead into the busy member's lane. `choke_members` in `choking.rs`
  takes a pool for stuck only if `pool.waiting` has an item, which a queued one isn't in. And `recall_queued` asks it back only for a free slot, which a choked member
  doesn't have. So each waits for the other. [slow-host-takes-one-item-a-lease](slow-host-takes-one-item-a-lease.md) is what happens if the item isn't queued.
- **Fix.** [Passing over](../slow-hosts.md#passing-over-only-while-that-is-sooner) lasts only while a sound slot should be free sooner, and counts an item that is queued.
- **Test.** `an_item_is_not_left_queued_beside_an_idle_slow_host` in `crates/sim/tests/slow_hosts.rs`.
