# killed-producer-ends-stdin

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The producer of `stdin()` is killed a second before the root. Nothing was acknowledged, yet `resume`
  refuses the whole input, and without one it saves the part with exit 0.
- **Likely cause.** crates/storage/src/sources/intake.rs:297. A saved end is final, whether or not anything acknowledged
  rests on it.
- **Elsewhere.** if the root lives, it saves the part with exit 0, as any program in a pipe would. No fix is possible there:
  a pipe doesn't say why it ended.
- **Tried.** Nothing yet.
- **A fix to try.** take the saved end back if `resume` is given more, unless an output or a `once` command rests on it.
- **Mind.** SRC-2 promises this very refusal, so its words change with the fix. An input that differs must still be refused,
  as in `default-resume-skips-other-stdin`.
- **Test.** `checks/open-bugs/tests/killed-producer-ends-stdin`, which is expected to fail.
