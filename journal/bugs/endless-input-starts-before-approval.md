# endless-input-starts-before-approval

Status: fixed

- **Found by:** a model.
- **How it showed:** A command whose piped input joins `stdin()` or `live` output with an approval's result starts before the
  answer.
- **Cause:** Such an input may never end, so the command waited only for its start.
- **Fix:** The program is refused unless the command is `live`, or it or a step around it waits for the answer. It can't be held
  for every answer, since each item of an endless input may ask.
- **Test:** `a_command_that_would_start_before_its_answer_is_refused` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
