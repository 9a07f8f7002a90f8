# worker-answer-outside-budget

Status: open
Part: 2
Summary: Items and answers of a worker have 15 to 16 MB, which the manual allows, while other work fills the budget. The engine passes `--memory`.

- **Found by** a model.
- **How it showed.** Items and answers of a worker have 15 to 16 MB, which the manual allows, while other work fills the
  budget. The engine passes `--memory`.
- **Likely cause.** journal/bugs/worker-answers-memory.md. The one that is being parsed takes up to 32 MiB outside the
  budget.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** parse from the file in pieces, or take the room from the budget.
- **Test.** `checks/open-bugs/tests/worker-answer-outside-budget`, which is expected to fail.
