# small-engines-wait-for-unused-disk

Status: fixed
Class: B
Group: 20

- **Found by** a model, in the fix of [small-disks-take-reserved-room](small-disks-take-reserved-room.md). No release had it.
- **How it showed.** On a root host with `--disk 2GiB`, a pipeline of engines with `disk: 10MiB` waited until its `--timeout`.
- **Cause.** Each reserved 1.1 GiB for a file system, even where the host would never make one.
- **Fix.** An engine fits if its `disk` does. It gets a file system, and reserves that, only if 4 GiB are then left for those without.
  Room that the host has beyond `--disk` is used first.
- **Test.** `checks/cases/small-engines-wait-for-unused-disk`, and
  `small_engines_go_without_file_systems_once_those_would_take_the_spared_room` in `crates/orchestrator`.
