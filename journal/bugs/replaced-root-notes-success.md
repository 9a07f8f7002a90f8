# replaced-root-notes-success

Status: fixed

- **Found by:** a model.
- **How it showed:** A root is ending, and one of its requests to the store is slow. Its replica dies, and another one, which
  takes it for silent, cancels the run and runs `finally` with `cancelled`. The replaced root still notes a success, so a
  resume succeeds and runs nothing.
- **Cause:** The note of a success didn't say which root had written it.
- **Fix:** It has the root's incarnation, and counts only while that root is the last.
- **Test:** `the_note_of_a_success_counts_only_if_it_is_the_last_roots` (crates/cli/tests/service/forgotten.rs).
- **Cost:** Whoever finds the note also reads the journal.
