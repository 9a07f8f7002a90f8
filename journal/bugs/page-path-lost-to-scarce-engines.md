# page-path-lost-to-scarce-engines

Status: fixed

- **Found by** a model, in Chromium.
- **How it showed.** When engines were scarce, the critical path had only the last step. Under load, a test of events failed for
  the same reason.
- **Cause.** A step that starts late reads its producer's saved copy, and the search for what it waits for stopped at the
  replay.
- **Fix.** The search goes on to the step whose place the replay took.
- **Test.** `a_command_waits_for_the_step_whose_saved_output_it_reads`. Its program gave `waits_for: []` before.
- **Cost.** None measured.
