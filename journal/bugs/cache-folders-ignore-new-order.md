# cache-folders-ignore-new-order

Status: fixed

- **Found by:** a model, fixing `cache-folders-reorder-inputs`.
- **How it showed:** With `cache_folders`, a `make` rule from one input to another may decide otherwise than in an empty folder,
  if only the order of their times has changed, or if they have one time and one of them has changed.
- **Cause:** An unchanged input got the time that it had in the version, and a changed one was dated after those that it was tied
  with.
- **Fix:** Unchanged inputs are moved up just enough to keep this run's order. A success that has changed an input whose tie was
  broken runs again from empty folders. For a command that can't run again, every input is dated now.
- **Test:** `checks/cases/cache-folders-ignore-new-order`, and `an_input_is_not_made_anew_from_a_changed_one_that_has_its_time`
  (crates/cli/tests/runs/attempts/lasting.rs).
- **Cost:** An input that is moved past its product is rebuilt. Speed not measured.
