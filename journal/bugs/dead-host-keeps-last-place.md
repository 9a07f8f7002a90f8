# dead-host-keeps-last-place

Status: fixed
Class: B
Group: 19

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Stands still for 190 s with default settings (10 s without the trigger), or ends as `no_engine` beside an idle host if `--deadline` is shorter
- **Takes:** An ordinary fault (a host crashes under a command older than 2 s) with `--quota` or `--capacity` used up
- **Promise:** DORM-5 (waits half a lease, never beyond half of `--deadline`), DORM-4 and "dormant engines go first", CORE-10
- **Showed:** 4 of 4, and once in the random load
- **0.4.0:** Yes
- **Cause:** The root spares the dead engine and calls it. `orchestrator/src/scheduler/dormancy.rs`, `end_runner_for`, never evicts a runner that has a call, even one that has never reported and whose host has gone, and the call outlasts the root's patience (by reading). A second way, seen twice: a killed root's engine is `Unaccounted` (`scheduler/mod.rs`, `follow`), which only tells that dead root, so its place is held for `--reap-after`
- **Fix.** A root tells the orchestrator when its patience for a runner is over. One that hasn't reported by then gives way like any other, also if its root was killed. Its end is no longer announced if its host has gone, so its lease decides. One with a `once` or `live` command that its root has spared keeps its place. A killed root's engine that no successor calls is still kept for `--reap-after`, as the manual says.
- **Test.** `checks/cases/dead-host-keeps-last-place`.
