# reservation-deadlocks-pinned-run

Status: fixed

- **Found by** a model.
- **How it showed.** An older run waits for a whole host, so the host's free cores are kept for it. A younger run has a
  `live` server on one core, which is never given back, and needs one more for the client that ends it. Neither moves, though
  three cores stand idle.
- **Cause.** Keeping room for a large engine counted on stuck runs giving way, which a pinned engine never does.
- **Fix.** A run that was asked for an engine, and has released none 5 s later, gets kept room for its essential requests
  (`lend_kept_room` in crates/orchestrator/src/scheduler/reclaim.rs). Quotas and `--capacity` still hold.
- **Test.** `a_stuck_run_that_does_not_give_way_gets_room_that_is_kept_for_another`
  (crates/orchestrator/tests/model/kept_room.rs).
- **Cost.** If the pinned engine is on another host, the large one may also wait for the engine that got the room.
