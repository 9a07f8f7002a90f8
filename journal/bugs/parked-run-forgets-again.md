# parked-run-forgets-again

Status: open
Class: B
Group: 17
Summary: A failed `once` command is resumed with `--again` while the fleet is full. The run waits for its engine without a root, and the next root isn't told of the `--again`. The run fails without having tried, and asks for the option that it was given.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: a confirmed `--again` is dropped, and the run fails asking for it. On a fleet that stays busy no resume gets through
- **Takes:** Plain use: `submit --resume ID --again NAME` on a full fleet
- **Promise:** commands.md: `--again` "holds for one `resume`"; orchestrator.md, "Too many runs"
- **Showed:** 3 of 3
- **In 0.4.0:** No: it doesn't park for engines
- **Cause:** `service/src/queue/supervisor/mod.rs` (`spend_again`) forgets the names before the first root, and `core/src/coordinator/parking.rs` parks that root with them unused
- **Fix to try:** Don't park for an engine while a name of `--again` is unused, or hand the unused names back in `Parked`
- **Test.** `checks/open-bugs/tests/parked-run-forgets-again`.
