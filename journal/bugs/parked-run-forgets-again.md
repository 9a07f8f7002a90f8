# parked-run-forgets-again

Status: fixed
Class: B
Group: 17

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: a confirmed `--again` is dropped, and the run fails asking for it. On a fleet that stays busy no resume gets through
- **Takes:** Plain use: `submit --resume ID --again NAME` on a full fleet
- **Promise:** commands.md: `--again` "holds for one `resume`"; orchestrator.md, "Too many runs"
- **Showed:** 3 of 3
- **In 0.4.0:** No: it doesn't park for engines
- **Cause:** `service/src/queue/supervisor/mod.rs` (`spend_again`) forgets the names before the first root, and `core/src/coordinator/parking.rs` parks that root with them unused
- **Fix.** As for [approval-spends-again](approval-spends-again.md). A root that is parking grants no more claims, so no name is used twice.
- **Test.** `checks/cases/parked-run-forgets-again`.
