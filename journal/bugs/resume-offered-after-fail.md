# resume-offered-after-fail

Status: fixed
Part: 3

- **Found by** a model, following the advice of failed runs.
- **How it showed.** After a `fail`, `submit` advised a `resume` that could never pass.
- **Fix.** `run`, `status` and `submit` choose their advice in one place, `Way::after`. `submit` gets the outcome's `recurs` from
  the run's status.
- **Test.** `it_ends_with_the_exit_code_of_the_run`, in `crates/cli/tests/service/submit.rs`.
