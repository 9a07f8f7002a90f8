# pause-loses-pooled-once

Status: fixed
Class: B
Group: 11

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **How it showed.** A root is paused for longer than its lease while a `once` command runs on a pool. The command is frozen and healthy, but the pool gives its item a fresh engine, so the run fails, about every other time. With `on engine()` it thaws.
- **Harm:** Other promise: a healthy, protected `once` command on a pool is killed half-way, and the run fails
- **Takes:** An ordinary fault (root paused for over a lease)
- **Promise:** DORM-1, 3, 5; `on engine()` thaws after the same fault
- **Showed:** 3 of 3 scripts (about every other turn); 9 of 17 tries of plain pool shapes in `thaws.py stop`
- **0.4.0:** Yes
- **Cause:** The silent engine's reserve has joined the pool. `core/src/placement/waking.rs`, `ask_for_runners`, works out `is_first` before `make_room_for_runner` lets that reserve go, so the runner's request is optional. `pools.rs`, `grow_pool`, then adds an essential request for any engine, and the item gets whichever comes first (events show both requests; the rest by reading)
- **Fix.** An item with a frozen `once` command takes no other engine, and its runner is asked for even at the pool's size. See [frozen-once](../frozen-once.md).
- **Test.** `none_is_lost_in_random_programs` (crates/sim/tests/stories/frozen_once.rs).
