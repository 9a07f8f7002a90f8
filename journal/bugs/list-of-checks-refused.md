# list-of-checks-refused

Status: fixed

- **Found by** a model, testing the fix of [after-list-of-false-deploys](after-list-of-false-deploys.md), which it came
  with.
- **How it showed.** A sink `after:` `each(x => same || fail(...)) | collect()` was refused.
- **Cause.** The checker forgot at an `each` that a result is never `false`.
- **Fix.** It remembers that through `each`, `collect` and `first`.
- **Test.** `meanings::checks::a_bool_is_no_gate_for_what_cannot_be_undone`, in `crates/cli/tests/runs`.
- **Cost.** None.
