# approval-name-answers-all

Status: fixed

- **Found by:** a model.
- **How it showed:** A treatment that asks for an approval and deploys is used for two services in turn. The first answer lets the
  second through unasked.
- **Cause:** An answer was found by its name alone.
- **Fix:** A question records its step's path. Another step asks under the name with its own added. Questions that 0.3.0 asked
  have no path, and keep their meaning.
- **Test:** `a_second_question_of_one_name_needs_an_answer_that_names_it` (crates/cli/tests/service/approved.rs).
- **Cost:** A program that wants one answer for several steps asks once, in a `let`.
