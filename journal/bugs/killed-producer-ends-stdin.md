# killed-producer-ends-stdin

Status: fixed
Class: A
Group: 23

- **Found by** a model.
- **How it showed.** The producer of `stdin()` is killed a second before the root. `resume` with no input saved the part with exit 0.
- **Cause.** A pipe doesn't say why it has ended, and a saved end was taken for the whole.
- **Tried.** Taking the end back if `resume` is given more. That gave wrong answers, so [a saved end is final](../rule-one-version.md).
- **Fix.** The saved input records whether its end was a pipe's. If so, `resume` needs the same input again, or `--saved-stdin`. An end that 0.5.0 saved counts as a pipe's.
- **Test.** `checks/cases/killed-producer-ends-stdin`.
