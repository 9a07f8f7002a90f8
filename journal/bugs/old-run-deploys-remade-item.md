# old-run-deploys-remade-item

Status: fixed

- **Found by** a model, testing the fix of [each-forgets-repeatable-attempts](each-forgets-repeatable-attempts.md).
- **How it showed.** A run that 0.3.0 began has built and tested packages in an `each`, with a `repeatable` command. If `resume`
  builds an early one differently, a `once` command still deploys it untested.
- **Promise.** CORE-2, CORE-6.
- **Likely cause.** 0.3.0 dropped the checkpoints of joined items, so `earlier_ends`
  (crates/core/src/execution/command/repeating.rs) has nothing to compare with, and `CHANGES` (crates/run/src/changes.rs) lets
  the run go on. Refusing it would also stop such runs whose commands do repeat.
- **Fix.** [The rule for older releases](../rule-older-releases.md): such a run is refused.
- **Test.** `checks/cases/old-run-deploys-remade-item`.
