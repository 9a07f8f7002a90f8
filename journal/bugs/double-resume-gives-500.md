# double-resume-gives-500

Status: fixed
Class: C
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** Two requests to resume a run at once gave a 500, though the run had resumed.
- **Cause.** Both wrote the note of what it had printed through one temporary file.
- **Fix.** A service's requests to resume one run take turns.
- **Test.** `a_run_may_be_resumed_many_times_at_once`.
