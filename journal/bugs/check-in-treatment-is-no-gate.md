# check-in-treatment-is-no-gate

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** `same || fail(...)` was refused in a sink's `after` once it was handed off, was a treatment's
  result, or was passed to one.
- **Cause.** Whether a block can be `false` was decided as it was made, when other treatments' bodies weren't known.
- **Fix.** Each block is noted with what that rests on, through scopes, results and parameters, and gates are judged
  once all is compiled.
- **Test.** `meanings::checks::a_check_is_a_gate_wherever_it_is_moved`, in `crates/cli/tests/runs`.
- **Cost.** The refusal is reported only once a program has no other error.
