# recursion-opens-gate

Status: fixed
Class: A
Group: 1

- **Found by** a model, as a tester of [the rule for gates](../gates.md).
- **How it showed.** A treatment had a test under `if a` and a deployment under `if !b`. They were equal in the first two levels, and differed in the third.
- **Cause.** The levels that are followed stand for all deeper ones, but the rule used what it knew of their arguments.
- **Fix.** It knows nothing of the values that a recursive treatment is given.
- **Test.** `crates/lang/tests/language/gates.rs`.
