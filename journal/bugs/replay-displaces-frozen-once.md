# replay-displaces-frozen-once

Status: fixed
Class: B
Group: 11

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **How it showed.** A pool deploys to one region after another, and a command sums up what they print. The root is killed during the second region's `once` command, which is protected. Its successor gives the pool's place to a fresh engine, to replay the first item, and the run fails.
- **Harm:** Other promise: a rolling deployment on a pool is killed half-way through a healthy, protected `once` command, and the run fails
- **Takes:** An ordinary fault (one root killed)
- **Promise:** DORM-1, 3, 5; `on engine()` thaws
- **Showed:** 2 of 2 scripts; 15 of 15 with `width` >= `size`, 1 of 3 below it; about a third of the `GATE=1` random programs with `once` on pools
- **0.4.0:** Yes
- **Cause:** An earlier `once` item has finished, and a reader needs its output again. Its replay is a hand-off to the pool with no runner, since a `once` result keeps no token (`execution/command/thawing.rs`, `is_kept`). `placement/pools.rs`, `grow_pool`, makes that an essential request, which displaces the one for the runner, and `waking.rs`, `ask_for_runners`, never asks twice (`has_asked`). The frozen item then takes the fresh engine. An earlier stage on a named pool does the same (events; the lines by reading)
- **Fix.** No request displaces that for the runner of a frozen `once` command. The replay uses that runner. See [frozen-once](../frozen-once.md).
- **Test.** `none_is_lost_in_random_programs` (crates/sim/tests/stories/frozen_once.rs).
