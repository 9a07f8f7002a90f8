# trap-outruns-stopped-pipeline

Status: fixed
Class: A
Group: 3

- **Found by** a model, on 0.5.0: a trap saved a torn checkpoint.
- **Cause.** SIGTERM killed a stage's wrapper at once, so the shell took the pipeline for ended.
- **Fix.** Stages are the shell's own children. The wrapper of a job's writer outlasts the signal.
- **Test.** `checks/cases/trap-outruns-stopped-pipeline`, which fails on 0.5.0, and `a_signal_to_the_group_is_outlasted_for_as_long_as_a_stage_outlasts_it`.
