# quick-resume-cancelled-again

Status: fixed

- **Found by:** a model, testing the notes that keep cancels through a restore.
- **How it showed:** On replicas, a script cancels a run, and repeats `resume` until that is taken. The resume is confirmed,
  but the run ends as `cancelled` again without starting. It is new in 0.4.0.
- **Cause:** A resume could leave the cancel's note, which applied to any later term.
- **Fix:** The note says how far the run had got, and doesn't apply once it has been queued again.
- **Test:** `a_repeat_notes_the_cancels_of_its_first_try_and_such_a_note_yields_to_a_later_resume`
  (crates/cli/tests/service/forgotten.rs).
- **Cost:** None.
