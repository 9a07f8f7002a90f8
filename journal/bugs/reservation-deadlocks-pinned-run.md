# reservation-deadlocks-pinned-run

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** An older run waits for a whole host, so the host's free cores are kept for it. A younger run has a
  `live` server on one core, which is never given back, and needs one more for the client that ends it. Neither moves, though
  three cores stand idle.
- **Likely cause.** crates/orchestrator/src/backend/hosts/placement.rs:177 keeps the free cores for the passed-over request.
  That counts on the younger run giving way, which a pinned engine never does (crates/fleet/src/broker/scarcity.rs:257;
  read).
- **Elsewhere.** A running `once` command that waits for another engine's output, and the parent of a finished `live` command
  (read).
- **Tried.** Nothing yet.
- **A fix to try.** Let a stuck run that has had nothing to give pass the reservation.
- **Test.** `checks/open-bugs/tests/reservation-deadlocks-pinned-run`, which is expected to fail.
