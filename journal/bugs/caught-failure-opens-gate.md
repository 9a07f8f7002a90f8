# caught-failure-opens-gate

Status: fixed
Class: A
Group: 1

- **Found by** a model, as a tester of [the rule for gates](../gates.md).
- **How it shows.** `try { concat(optional, tests.stdout) }` ends where `optional` fails. A `once` command that is given the result as `files` starts then, and
  `tests`, which is outside the `try`, fails later. So it is with a caught `fail`, and under `if !result.ok`. Naming `tests` in `after:` is safe.
- **Cause.** `emit/order/tracing.rs` lets all that a result would have waited for pass out of a `try`.
- **Fix.** A `try`'s results show only the outside steps that have passed wherever anything in it could fail. The rest counts under its `ok`, also within `&&` and `||` (`emit/order/catches.rs`). `crates/lang/tests/language/gates.rs` has more forms.
- **Test.** `checks/cases/caught-failure-opens-gate`.
