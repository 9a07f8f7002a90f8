# caught-failure-opens-gate

Status: open
Class: A
Group: 1
Summary: A `once` command that goes ahead on a caught failure may start before a check outside that `try` has passed, if only the `try` reads that check. Name the check in `after:`.

- **Found by** a model, as a tester of [the rule for gates](../gates.md).
- **How it shows.** `try { concat(optional, tests.stdout) }` ends where `optional` fails. A `once` command that is given the result as `files` starts then, and
  `tests`, which is outside the `try`, fails later. So it is with a caught `fail`, and under `if !result.ok`. Naming `tests` in `after:` is safe.
- **Cause.** `emit/order/tracing.rs` lets all that a result would have waited for pass out of a `try`.
- **A fix to try.** Let the steps outside a `try` count as passed only under its `ok`, or if all that can fail inside waits for them. Dropping them always would
  refuse the usual `if tests.ok { deploy() }` behind a build.
- **Test.** `checks/open-bugs/tests/caught-failure-opens-gate`, which is expected to fail.
