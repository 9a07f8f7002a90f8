# new-once-blocks-frozen-once

Status: fixed
Class: B
Group: 11

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **How it showed.** Two `once` commands share a named pool of one slot. The root is killed while one of them runs. Under its successor the other takes the slot, and may not start until the frozen one has thawed, which needs that slot. Nothing moves until the frozen one is killed, and the run fails.
- **Harm:** Hang for about two minutes; then the healthy frozen `once` command is killed and the run fails
- **Takes:** An ordinary fault (one root killed), with two `once` commands on a named pool of one slot
- **Promise:** DORM-1, DORM-3, LANG-8 (steps on a named pool still finish)
- **Showed:** 3 of 3, and once in the random load
- **0.4.0:** Not learnt: the script uses `submit --run`
- **Cause:** `core/src/coordinator/once.rs`, `on_claim`, puts a new claim off while a cut-off command has a token. The new claimant holds the only slot, which the frozen one needs, and `placement/admission.rs`, `could_help`, won't share a slot with a user that lacks its runner (`status`; the lines by reading)
- **Fix.** A frozen command takes its slot back from a step that has it. See [frozen-once](../frozen-once.md).
- **Test.** `none_is_lost_in_random_programs` (crates/sim/tests/stories/frozen_once.rs).
