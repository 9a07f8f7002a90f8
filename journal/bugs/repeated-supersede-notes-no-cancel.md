# repeated-supersede-notes-no-cancel

Status: fixed

- **Found by:** a model, testing the fix of `restored-database-forgets-cancels`.
- **How it showed:** A replica is restarted while it accepts a run with `--supersede`. `submit` repeats the request, and the
  older deployment shows as `cancelled`. If the database is restored before the newer one starts, the older one deploys.
- **Cause:** The cancels were noted after the commit, and a repeat returned before that.
- **Fix:** A repeat notes them too.
- **Test:** `a_repeat_notes_the_cancels_of_its_first_try_and_such_a_note_yields_to_a_later_resume`
  (crates/cli/tests/service/forgotten.rs).
- **Cost:** None.
