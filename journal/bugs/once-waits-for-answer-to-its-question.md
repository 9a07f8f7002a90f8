# once-waits-for-answer-to-its-question

Status: fixed

- **Found by** a model, on real processes.
- **How it showed.** In `stdin() | exec(["cat"]) | sh(..., once: true)`, the `once` command waited for its input, so it never
  asked its question. No release had it.
- **Cause.** The mark of `stdin()` was read from a step's inputs after the other marks had been masked off, so it crossed no
  step. The test put the steps in a `let`, which has the mark as a whole.
- **Fix.** The mark is read first.
- **Test.** `faults::input::a_once_command_asks_its_question_before_the_answer_comes`, in `crates/cli/tests/runs`.
