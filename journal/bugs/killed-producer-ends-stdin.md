# killed-producer-ends-stdin

Status: open
Class: A
Group: 23
Summary: If the producer of `stdin()` is killed just before the root, `resume` with no input saves the part that had come, with exit 0.

- **Found by** a model.
- **How it showed.** The producer of `stdin()` is killed a second before the root. Nothing was acknowledged, yet `resume`
  refuses the whole input, and without one it saves the part with exit 0.
- **Cause.** A saved end was final, whether or not anything rested on it.
- **Fix.** More input takes the end back, and the run's work starts afresh, unless it has [done something for
  good](unrelated-output-keeps-stdin-end.md). With no input the saved part still counts as the whole, since a pipe doesn't say
  why it ended.
- **Test.** `resume_takes_a_saved_end_back_as_often_as_it_is_given_more` (crates/cli/tests/runs/faults/input.rs).
- **Cost.** The saved input may now have frames after an end.

[A saved end has since been made final](../rule-one-version.md), so that fix and its test are gone.
- **Opened again** by a model that reviewed the limits: no fix had been shown to be impossible.
