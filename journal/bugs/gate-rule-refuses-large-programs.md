# gate-rule-refuses-large-programs

Status: open
Class: C
Group: 1
Summary: A program with `once` or `after:` is refused as too large if it has many thousands of steps, or a treatment with many streams that calls itself twice.

- **Found by** a model, as a tester of [the rule for gates](../gates.md).
- **How it shows.** A treatment with three streams and a command's four results calls itself twice. Any `after:` in the program, however unrelated, has it refused as
  too large. So is a chain of 5,000 `once` commands. 0.5.0 compiles both.
- **Cause.** A recursion is followed one level more than its inputs times its outputs, and each call doubles that. The work also grows with the square of the steps.
- **A fix to try.** Work out each treatment's effect once, up to a fixed point, and apply that at its calls.
- **Test.** `checks/open-bugs/tests/gate-rule-refuses-large-programs`, which is expected to fail.
