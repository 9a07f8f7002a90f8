# once-waits-beside-placed-producer

Status: fixed
Class: C
Group: 11

- **Found by** a model, in a test of the fix of [once-takes-place-unwarned](once-takes-place-unwarned.md), which caused it.
- **How it showed.** A `repeatable` producer and a `once` reader on `pool(size: 1, slots: 2)`, with `--capacity 1`. With a handshake between them the run
  reached its `--timeout`. Without one, two steps of 6 s took 12.6 s, against 6.5 s in 0.5.0.
- **Cause.** `follows_unfinished_hand_off` (crates/core/src/coordinator/room.rs) counted a hand-off that has its place as one that may yet need one.
- **Fix.** The root knows the paths of running commands. A `once` command doesn't wait for a block that has one running in each of its hand-offs.
- **Cost that stays.** With no further engine to be had, it still waits for an `each` or `if` with hand-offs, which may need a place later.
- **Test.** `one_starts_beside_a_producer_that_has_its_place` (crates/sim/tests/stories/frozen_once.rs).
