# root-spins-over-slow-host

Status: fixed
Class: B
Group: 8

- **How it showed.** A pool has an engine on a host with a slow link, and gets short items of two kinds, of which only one suits that link. The root then loops for ever, and its memory can grow by 25 MB a second, past `--memory`. It heeds neither `status`, `--timeout` nor a SIGTERM, and has to be killed.
- **Found by** a model, in 2 of about 450 generated runs with capped links, and then in 6 of 6 runs of a small program, on two hosts and on four. One host sends at 10 Mbit/s.
  Every fifth of 200 items on a named pool gives 200 kB, and the others three bytes. The root had 490 to 700 MB after half a minute, with the default of 256 MiB, and
  940 MB 15 s later. It passes on a sound link, and in 0.5.0 on the slow one. The generated runs had builds, and a step for each of their files, on one pool.
- **Promise.** B5 and LIM-1 on memory, B11 on stalls, and RES-6: SIGTERM stops a run.
- **Cause.** Stacks show `serve_pool`, `enter_lane`, `recall` and `find_delegate` in turn, within one `poll_action`. The rest is from reading, and the small program was written from it.
  1. `choke_members` in `crates/core/src/placement/choking.rs` judges a member by the kind of the item that is next. That is a light one, so the member isn't choked.
  2. `send_ahead` in `lanes.rs` queues the item in that member's lane.
  3. A heavy item is now next, so the next `serve_pool` chokes the member. That makes it `is_suspect`, and `recall_queued` asks the light item back.
  4. It hasn't been shipped, so `recall` returns it to `waiting` at once, where it is next again.
- **Fix.** A slow member's queued items are each judged by their own kind, and one that is asked back is never queued again.
- **Test.** `light_and_heavy_items_may_take_turns_beside_a_slow_host` in `crates/sim/tests/slow_hosts.rs`.
