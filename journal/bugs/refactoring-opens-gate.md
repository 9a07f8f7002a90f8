# refactoring-opens-gate

Status: fixed
Class: A
Group: 1

- **Found by** a model.
- **How it showed.** 14 of 20 innocent refactorings of one gate let a `once` deployment run ahead of a failing check.
- **Cause.** What `after:` waits for went by how it was written, and nothing compared that with the program's checks.
- **Fix.** [The rule for gates](../gates.md) refuses it.
- **Test.** `crates/lang/tests/language/gates.rs`, and `checks/gates`.
