# slow-store-restarts-command

Status: fixed
Class: B
Group: 10

- **Found by** a model. At 0.4 leases, a command on the root started 8 times in 15 s. In 0.5.0 it started twice, since the root stopped.
- **Cause.** A quarter of a lease between asks, and an ask's two rounds, must fit in the hold. Each late answer makes the root sure for a moment. No attempt is charged, and `--deadline` counts afresh.
- **Fix.** After a lapse, only an answer within half a lease makes the root sure, or late ones that have left no gap for a lease. That time counts
  toward `--deadline`. The command now starts twice, as in 0.5.0. That it stops at all is [slow-store-stops-command](slow-store-stops-command.md).
- **Cost.** Where an ask takes over half a lease, a root that has lapsed holds still for a lease longer.
- **Test.** `answers_that_are_always_late_stop_a_roots_commands_once_and_count_toward_its_deadline` in `crates/custody/tests/slow_store.rs`.
