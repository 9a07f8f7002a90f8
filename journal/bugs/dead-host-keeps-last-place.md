# dead-host-keeps-last-place

Status: open
Class: B
Group: 19
Summary: A host crashes under a command that has run for over 2 s, while a quota is used up. Its engine is taken to lie dormant, and keeps its place for three minutes, so the run ends as `no_engine` beside an idle host.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Stands still for 190 s with default settings (10 s without the trigger), or ends as `no_engine` beside an idle host if `--deadline` is shorter
- **Takes:** An ordinary fault (a host crashes under a command older than 2 s) with `--quota` or `--capacity` used up
- **Promise:** DORM-5 (waits half a lease, never beyond half of `--deadline`), DORM-4 and "dormant engines go first", CORE-10
- **Showed:** 4 of 4, and once in the random load
- **0.4.0:** Yes
- **Cause:** The root spares the dead engine and calls it. `orchestrator/src/scheduler/dormancy.rs`, `end_runner_for`, never evicts a runner that has a call, even one that has never reported and whose host has gone, and the call outlasts the root's patience (by reading). A second way, seen twice: a killed root's engine is `Unaccounted` (`scheduler/mod.rs`, `follow`), which only tells that dead root, so its place is held for `--reap-after`
- **Fix to try:** Evict a called runner that hasn't reported once the caller has also asked for any engine. Release an `Unaccounted` engine of an absent root when its host joins again without it
- **Test.** `checks/open-bugs/tests/dead-host-keeps-last-place`.
