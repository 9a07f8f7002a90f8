# status-lists-abandoned-output

Status: fixed

- **Found by:** a model, with random programs and one fault each. A model worked on the fix.
- **How it showed:** A lost attempt had taken a branch with a sink, and its replacement didn't. The run succeeded, and
  `status` listed that output as unfinished for good.
- **Cause:** A success removed what the sink had staged, and left it open in the journal.
- **Fix:** If such a sink is open, the journal records the success, after which sinks with nothing acknowledged aren't
  outputs. For an earlier release's journal, `status` goes by the recorded ending.
- **While the run goes on, or after it fails:** When the root takes back a branch or an item, or drops a sink that it ran for
  another engine, the journal marks that sink as abandoned until it starts again. A new root does so for all. What it staged
  stays, since a later attempt may carry on from it. Marking a sink whenever its writer is dropped was rejected: that also
  happens when it has staged everything, and when the run fails.
- **Tests:** `a_success_lists_no_output_of_an_attempt_that_was_given_up` and `an_output_leaves_the_list_with_its_attempt` in
  crates/cli/tests/runs/limits/status.rs.
- **Later:** [status-lists-finished-far-sink](status-lists-finished-far-sink.md).
