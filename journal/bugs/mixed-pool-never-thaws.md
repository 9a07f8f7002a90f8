# mixed-pool-never-thaws

Status: fixed
Class: B
Group: 11

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **How it showed.** The items of a pool ask for different engines, as in `on pool(size: 2, tags: [region])`. A service's root is killed while their `once` commands run. Both are protected and lie dormant, but the successor never asks for them, so the run fails.
- **Harm:** Other promise: a healthy `once` command is killed half-way, and the run fails
- **Takes:** An ordinary fault (root or parent killed)
- **Promise:** DORM-1, DORM-3. `docs/dormancy.md`'s "What isn't frozen" doesn't list it; only `journal/dormancy.md` "Limits" does. `status` counts both as protected
- **Showed:** 6 of 6 (`tags: [x]`, `cpus: n`; root and parent)
- **0.4.0:** Yes
- **Cause:** `core/src/placement/waking.rs`, `ask_for_runners`: `!pool.is_mixed()`, else `stop_awaiting_runner` (by reading)
- **Fix.** A mixed pool asks for its items' runners, each with that item's needs, and keeps those requests. See [frozen-once](../frozen-once.md).
- **Test.** `none_is_lost_in_random_programs` (crates/sim/tests/stories/frozen_once.rs).
