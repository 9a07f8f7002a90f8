# state-names-eat-files

Status: fixed

- **Found by:** a model, testing state. A model worked on the fix.
- **How it showed:** Outputs with a name of the run's own were destroyed, and a user's `events.jsonl` was added to or
  deleted.
- **Cause:** There were three lists of a state folder's names.
- **Fix:** There is one, which sinks refuse. `run` refuses an `events.jsonl` that holds anything but events.
- **Test:** `a_users_own_file_of_events_in_the_state_folder_is_left_as_it_is` (crates/cli/tests/service/endings.rs).
- **Cost:** None; speed not measured.
