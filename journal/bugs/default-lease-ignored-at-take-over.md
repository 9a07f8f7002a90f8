# default-lease-ignored-at-take-over

Status: fixed
Class: B
Group: 17

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: a live root is replaced after 7.5 s and not 45 s, which fails its `once` command
- **Takes:** An ordinary fault: `--run-default lease=60s` and a 15 s pause
- **Promise:** replicas.md: a new root "once the old one has been silent for three quarters of its `--lease`"
- **Showed:** 3 of 3
- **In 0.4.0:** No such option
- **Cause:** `supervisor/outlasting.rs:121` reads the submission's own options, without `policy.completed`. So do `group.rs:82` (`outwait_commands_for_group`, which could then let a group's runs overlap) and `driver.rs` (`deadline`)
- **Fix.** `Policy::options_of` fills in the defaults. The take-over, the turns of groups, restores and the wait for room all use it.
- **Test.** `checks/cases/default-lease-ignored-at-take-over`.
