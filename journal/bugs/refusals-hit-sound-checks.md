# refusals-hit-sound-checks

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** A sink `after:` a check like `a == b || fail(...)` was refused, and so was a `try` whose stream is
  saved only if its `status` is there.
- **Cause.** The first refusal went by the type alone, and the second knew only `ok` and `failures`.
- **Fix.** The checker notes which blocks can only be `true`, through `||`, `&&`, `if` and `let`. See
  also [check-in-treatment-is-no-gate](check-in-treatment-is-no-gate.md). Using the value of a block that comes from the same step as the stream counts as asking.
- **Test.** `meanings::checks::a_bool_is_no_gate_for_what_cannot_be_undone` and
  `what_a_try_gives_is_not_saved_while_nothing_asks_how_it_went`, in `crates/cli/tests/runs`.
- **Cost.** None.
