# after-parameter-opens-gate

Status: fixed
Class: A
Group: 1

- **Found by** a model.
- **How it showed.** A `once` deployment was moved into a treatment that took the checks as a parameter, and ran before they failed.
- **Cause.** A parameter stands only for its value, and only the manual said so.
- **Fix.** [The rule for gates](../gates.md) refuses it. The mend is `after:` on the call, which is new.
- **Test.** `crates/lang/tests/language/gates.rs`, and `checks/gates`.
