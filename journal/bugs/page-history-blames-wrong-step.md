# page-history-blames-wrong-step

Status: fixed
Class: A
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** Four shards of 0.3 s that waited for a slower build had grown by 8 s. Stopped and tolerated commands were green, and a step with
  one retried item had no trend.
- **Cause.** The tally summed every attempt's `seconds`, and knew only failures and hits.
- **Fix.** `command_finished` has `worked_micros`. A step has the work and the worst outcome of its items' last attempts, and is compared only if all
  of them ran and succeeded. See [the design](../page-shows-what-was-recorded.md).
- **Cost.** Runs of 0.5.0 have no trend, since their times include the waits.
- **Tests.** Those of `tallies/steps.rs`, and `recorded::a_step_in_the_history_has_no_time_for_its_wait_for_files`.
