# repeated-approve-answers-next

Status: fixed

- **Found by:** a model.
- **How it showed:** Two people are told that a run waits for `staging`, and both answer with `submit --approve ID`. The second
  answer comes later, and approves `production`.
- **Cause:** Without a name, the command took whichever approval was open.
- **Fix:** Once a run has an answer, the next needs `--approval`.
- **Test:** `a_second_question_of_one_name_needs_an_answer_that_names_it` (crates/cli/tests/service/approved.rs).
- **Cost:** Scripts must name later approvals.
