# stdin-opens-gate

Status: fixed
Class: A
Group: 1

- **Found by** a model, as a tester of [the rule for gates](../gates.md).
- **How it showed.** `(if digest == expected { given } else { fail("it differs") }) | exec(.., once: true)` compiled and started before the digest was known, if
  `given` was `stdin()`. So did five other forms.
- **Cause.** The rule took a `once` command to wait for the first of its input. One that is fed from near `stdin()` doesn't, as it may have a question to ask.
- **Fix.** In a program with `stdin()`, a pipe is no gate. Which pipes a run takes as such is decided by whole subgraphs, and the rule doesn't repeat that.
- **Test.** `crates/lang/tests/language/gates.rs`.
