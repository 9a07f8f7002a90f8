# success-is-reported-twice

Status: fixed

- **Found by:** a model, with `checks/replicas`.
- **How it showed:** The events of a run that had succeeded later gained a second `run_finished`.
- **Cause:** Its root was paused after it had noted the success, and before it had sent its last event. The next root found the note
  and never began, so its words had incarnation 0. The first root woke, took them for an earlier root's, and wrote on.
- **Fix:** The service sends such a root's last words with the highest incarnation.
- **Test:** `a_root_that_wakes_with_its_last_event_unsent_adds_nothing_to_the_success_that_another_has_reported` in
  `crates/cli/tests/service/reports.rs`.
