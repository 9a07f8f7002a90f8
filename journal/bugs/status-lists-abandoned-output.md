# status-lists-abandoned-output

Status: fixed

- **Found by:** a model, with random programs and one fault each. A model worked on the fix.
- **How it showed:** A lost attempt had taken a branch with a sink, and its replacement didn't. The run succeeded, and
  `status` listed that output as unfinished for good.
- **Cause:** A success removed what the sink had staged, and left it open in the journal.
- **Fix:** If such a sink is open, the journal records the success, after which sinks with nothing acknowledged aren't
  outputs. For an earlier release's journal, `status` goes by the recorded ending.
- **Weighed:** Dropping the sink when its attempt is lost. Until the run has succeeded a later attempt may carry on from
  what it staged, and after a root's death nothing says which sinks will come back. So a run that is under way or has
  failed still lists it, with its staging file.
- **Test:** `a_success_lists_no_output_of_an_attempt_that_was_given_up` in crates/cli/tests/runs/limits/status.rs.
