# listed-check-opens-gate

Status: fixed
Class: A
Group: 1

- **Found by** a model.
- **How it showed.** `let checks = { lint; test }` listed two earlier jobs, and a deployment `after:` it didn't wait for `lint`.
- **Cause.** A statement that is only a name does nothing.
- **Fix.** [The rule for gates](../gates.md) refuses it. Such a statement is refused too, outside a `try`, if its `let` holds steps.
- **Test.** `crates/lang/tests/language/gates.rs`, and `checks/gates`.
