# default-lease-ignored-at-take-over

Status: open
Class: B
Group: 17
Summary: Replicas have `--run-default lease=60s`. A machine stands still for 15 s, which is a quarter of that lease. The other replica goes by the built-in 10 s, replaces the root, and so fails the run's `once` command. With `submit --lease 60s` it waits.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: a live root is replaced after 7.5 s and not 45 s, which fails its `once` command
- **Takes:** An ordinary fault: `--run-default lease=60s` and a 15 s pause
- **Promise:** replicas.md: a new root "once the old one has been silent for three quarters of its `--lease`"
- **Showed:** 3 of 3
- **In 0.4.0:** No such option
- **Cause:** `supervisor/outlasting.rs:121` reads the submission's own options, without `policy.completed`. So do `group.rs:82` (`outwait_commands_for_group`, which could then let a group's runs overlap) and `driver.rs` (`deadline`)
- **Fix to try:** Use `policy.completed`, or the record's options
- **Test.** `checks/open-bugs/tests/default-lease-ignored-at-take-over`.
