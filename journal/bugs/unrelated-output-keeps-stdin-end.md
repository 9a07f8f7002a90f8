# unrelated-output-keeps-stdin-end

Status: open
Part: 3
Summary: The producer of `stdin()` is killed before the root. `resume` refuses the whole input if the run has acknowledged anything, started a `once` command or asked for an approval, even one that doesn't rest on that input.

- **Found by** a model, reading its own fix.
- **How it showed.** The producer of `stdin()` is killed before the root. `resume` refuses the whole input if the run has
  acknowledged anything, started a `once` command or asked for an approval, even one that doesn't rest on that input.
- **Promise.** RES-1.
- **Likely cause.** `take_end_back` (crates/engine/src/root/reopening.rs) doesn't know what rests on the end.
- **Tried.** Nothing beyond [the first fix](killed-producer-ends-stdin.md).
- **Test.** `checks/open-bugs/tests/unrelated-output-keeps-stdin-end`, which is expected to fail.
