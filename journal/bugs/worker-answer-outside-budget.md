# worker-answer-outside-budget

Status: fixed

- **Found by** a model.
- **How it showed.** Items and answers of a worker have 15 to 16 MB, which the manual allows, while other work fills the
  budget. The engine passes `--memory`.
- **Cause.** journal/bugs/worker-answers-memory.md. The one that is being parsed takes up to 32 MiB outside the
  budget.
- **Elsewhere.** none seen.
- **Fix.** Items and answers are parsed in their files, through a window of 64 KiB. See [the design](../true-costs.md).
- **Test.** `a_large_item_and_its_answer_are_never_loaded`.
