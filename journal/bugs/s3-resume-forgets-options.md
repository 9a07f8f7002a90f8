# s3-resume-forgets-options

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** With `s3://` state, an option that one `resume` had replaced was forgotten by the next on another machine.
- **Cause:** Changed options were kept only in the local folder.
- **Fix:** They are kept below the state's URL, in a folder that globs pass over. The local file of an earlier release still
  counts until then.
- **Test:** `an_option_that_a_resume_has_changed_holds_on_any_machine_and_is_in_no_glob` (crates/cli/tests/service/standbys.rs).
- **Cost:** One or two more requests for each resume; speed not measured.
