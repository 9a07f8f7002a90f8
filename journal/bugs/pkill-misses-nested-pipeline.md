# pkill-misses-nested-pipeline

Status: fixed
Class: A
Group: 3

- **Found by** a model, on 0.5.0: a server that the script had stopped worked on.
- **Cause.** `pkill -P` hit the stages' wrappers.
- **Fix.** Stages are the shell's own children. Beside a background pipeline, whose writers keep a wrapper, `pgrep -P` is now refused too. Substitutions are left: [signal-misses-substitution](signal-misses-substitution.md).
- **Test.** `checks/cases/pkill-misses-nested-pipeline`, which fails on 0.5.0, and `no_process_stands_between_bash_and_a_stage`.
