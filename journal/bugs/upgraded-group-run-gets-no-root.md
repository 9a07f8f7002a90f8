# upgraded-group-run-gets-no-root

Status: fixed

- **Found by:** a model, trying [the rule for restores](../rule-restores.md) before its release.
- **How it showed.** After replicas were upgraded, the run that 0.4.0 had started last in a group ended as `invalid` at its next root, since its group's note was empty.
- **Fix.** The supervisor took 0.4.0's note for the run's own entry, and wrote none. Now it writes one.
- **Test.** `the_last_run_that_0_4_0_started_in_a_group_gets_another_root` (service/forgotten.rs).
