# use-through-link-takes-other-file

Status: fixed

- **Found by:** a model, testing the language. A model worked on the fix.
- **How it showed:** A library behind a link had `use "../common.flow"`, and got the program's own file of that name.
- **Cause:** Files are told apart by their paths with `..` taken out as text.
- **Fix:** A file that is asked for by a second spelling is read by that too, and the program is refused if the texts differ.
  The right file can't be given: a run's record and a submission know files by those paths.
- **Test:** `two_files_behind_one_name_are_not_taken_for_one` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** A new refusal, which spares stored runs.
