# any-unwrap-opens-gate

Status: open
Part: 1
Summary: An `after` on the results of caught tests is refused, unless a lambda on the way has an `unwrap` of anything, such as a name from a map. A `once` command then deploys after the tests have failed, with exit 0.

- **Found by** a model, testing gates.
- **How it showed.** An `after` on the results of caught tests is refused, unless a lambda on the way has an `unwrap` of anything,
  such as a name from a map. A `once` command then deploys after the tests have failed, with exit 0.
- **Promise.** LANG-12.
- **Likely cause.** `Derivations::new` (crates/lang/src/emit/outcomes.rs) takes any `unwrap` in a lambda for `Way::Unwrapped`.
- **Test.** `checks/open-bugs/tests/any-unwrap-opens-gate`, which is expected to fail.
