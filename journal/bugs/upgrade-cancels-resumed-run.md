# upgrade-cancels-resumed-run

Status: fixed

- **Found by:** a model, testing a rolling upgrade from 0.3.0.
- **How it showed:** During a rolling upgrade, a run is cancelled at an upgraded replica, and resumed at one of 0.3.0. It runs
  until an upgraded replica takes it over, and is then cancelled though nobody has asked.
- **Cause:** A resume by 0.3.0 leaves the cancel's note, which applied to any later term.
- **Fix:** The note says how far the run had got, and doesn't apply once it has been queued again.
- **Test:** `a_repeat_notes_the_cancels_of_its_first_try_and_such_a_note_yields_to_a_later_resume`
  (crates/cli/tests/service/forgotten.rs).
- **Cost:** None.
