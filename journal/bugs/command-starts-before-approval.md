# command-starts-before-approval

Status: fixed

- **Found by:** a model.
- **How it showed:** A command that gets an approval's result on its standard input starts before anyone has answered. So it
  deploys although the answer is no.
- **Cause:** A command doesn't wait for its piped inputs.
- **Fix:** The compiler has it wait for the start of an input that depends on an answer, or for its end if a part could come
  earlier. For an endless one, see `endless-input-starts-before-approval`.
- **Test:** `no_command_starts_before_an_answer_that_its_input_depends_on` (crates/cli/tests/service/approved.rs).
- **Cost:** Up to two more steps for each such input, and no streaming where it waits for the end. Not measured.
