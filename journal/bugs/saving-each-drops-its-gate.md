# saving-each-drops-its-gate

Status: fixed
Class: A
Group: 1

- **Found by** a model.
- **How it showed.** With `| write_files(..)` or `| count()` behind an `each`, `after:` no longer waited for the `fail` in its items.
- **Cause.** Only a pipeline's last stage is whole.
- **Fix.** [The rule for gates](../gates.md) refuses it. The mend is to name the `each` in a `let` of its own.
- **Test.** `crates/lang/tests/language/gates.rs`, and `checks/gates`.
