# memory-limit-advises-resume

Status: fixed
Part: 3

- **Found by** a model, following the advice of failed runs.
- **How it showed.** A command that passed its engine's `memory` was told to `resume`, which keeps the program and so the limit.
- **Fix.** Passing `memory` or `disk` is an outcome of its own, `OverRequest`, which ends the run as one that would recur. So a
  new run with `--reuse` is advised.
- **Test.** `a_failure_that_would_recur_advises_a_new_run`, in `crates/cli/tests/runs/contract/reuse.rs`.
