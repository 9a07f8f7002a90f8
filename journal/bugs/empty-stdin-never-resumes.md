# empty-stdin-never-resumes

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A run stops before the end of its `stdin()` is saved, and that input is empty, as a list of changed
  files may be. `resume` asks for the same input again, and refuses it for being empty, so the run can never finish.
- **Likely cause.** (read) crates/storage/src/sources/intake.rs:200 and :214, `is_silent_resume`, which has no way out.
- **Tried.** Nothing yet.
- **A fix to try.** keep the refusal, since a forgotten input mustn't pass for an empty one, but have it name an option that
  says the input is empty. run.sh tries the first option that the message names in backquotes; adapt it to the fix.
- **Test.** `checks/open-bugs/tests/empty-stdin-never-resumes`, which is expected to fail.
