# page-path-misnames-waits

Status: fixed
Class: A
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** Waits for an engine or an approval were "before the run was resumed" or "after the last command". A row opened another
  item's or attempt's log.
- **Cause.** No event told a parked root from a cancelled one, and the path knew only the waits that a later command told of.
- **Fix.** `run_finished` has `parked_for`. After the last command, the path takes in the places that lacked any engine, and the approvals that were
  never answered. A stretch names its attempt and engine.
- **Tests.** The last stories of `critical_paths.rs`, `recorded::the_path_of_a_run_that_gave_up_its_place_has_no_resume`, and `truths.js` for the link.
