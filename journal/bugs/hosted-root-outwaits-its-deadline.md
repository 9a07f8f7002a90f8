# hosted-root-outwaits-its-deadline

Status: fixed
Class: B
Group: 17

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Hang: the run is `running` for ever with no reason, and a cancel never ends it either, so its group is blocked too
- **Takes:** Plain use: `--roots-on-hosts`, a run that waits through an upgrade, and hosts that are new or are containers
- **Promise:** upgrading.md: "No host has a run's release: The run waits until its `--deadline`, and then ends as `no_engine`, naming the release"
- **Showed:** 3 of 3
- **In 0.4.0:** Not tried
- **Cause:** `supervisor/on_host.rs:19-20`: `find_host` has no limit, and for `WindUp` it isn't given up at a cancel
- **Fix.** The wait for a host has the deadline, also for a root that only runs `finally`, and `waits_for` gives its reason. It holds for hosts that are full too.
- **Test.** `checks/cases/hosted-root-outwaits-its-deadline`.
