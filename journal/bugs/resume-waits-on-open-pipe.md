# resume-waits-on-open-pipe

Status: fixed

- **Found by** a model.
- **How it showed.** The `stdin()` of a run had ended and is saved. Its `resume` inherits an open, silent pipe, as under `ssh`
  or a CI runner, and waits for ever.
- **Cause.** A silent pipe looks like a slow one, and `resume` waited to compare it.
- **Fix.** It refuses a pipe at once, unless it has `--compare-stdin`. See [the rule](../rule-deadlines.md).
- **Test.** `resume_waits_for_an_input_that_is_slow_to_begin_until_it_is_stopped`, in `crates/cli/tests/runs/faults/input.rs`.
