# run-end-searches-all-cgroups

Status: fixed

- **Found by** a model, with `bench peak`.
- **How it showed.** With about 400 commands on the machine, the median run ended 150 ms after its last command. With the cgroups hidden, and less other load, that was 33 ms.
- **Cause.** `remove_abandoned_cgroups` opened and tried to lock every engine's group on the machine, in each hierarchy. Some of that time may have been [another bug's](stuck-cgroup-delays-every-run.md).
- **Fix.** [It opens only those that no guard answers for](../abandoned-cgroups.md).
- **Test.** `a_search_opens_only_the_groups_that_are_not_on_the_roll` (crates/os/src/supervise/cgroup/linux/removal.rs).
