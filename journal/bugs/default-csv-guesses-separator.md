# default-csv-guesses-separator

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** A list such as `red;green;blue` in the first row made `;` the separator of a comma-separated file.
- **Cause:** The most common candidate won.
- **Fix:** With several candidates, the one that finds the most of the record's fields wins. If none does, the run fails and
  asks for `separator:`.
- **Test:** `a_separator_in_doubt_is_asked_for_unless_the_names_settle_it` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** A new refusal, which spares stored runs.
