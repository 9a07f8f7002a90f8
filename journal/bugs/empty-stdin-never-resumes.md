# empty-stdin-never-resumes

Status: fixed

- **Found by** a model.
- **How it showed.** A run stops before the end of its `stdin()` is saved, and that input is empty, as a list of changed
  files may be. `resume` asks for the same input again, and refuses it for being empty, so the run can never finish.
- **Cause.** An empty input looks like a forgotten one, and the refusal had no way out.
- **Fix.** It names `resume --empty-stdin`.
- **Test.** `resume_takes_an_empty_input_only_if_it_is_told_to` (crates/cli/tests/runs/faults/input.rs).
- **Cost.** One more option.
