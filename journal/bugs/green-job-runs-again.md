# green-job-runs-again

Status: fixed
Class: C
Group: 2

- **Found by** a model, checking the promises. The simulator then found two more forms.
- **How it showed.** A `repeatable` job was announced as succeeded, and ran again under the next root.
- **Cause.** Its checkpoint needn't have been synced. And the search for readers that could still ask for its output stopped too early: at a small
  stream that was cut short (`--seed 884 --followers`), and at a built-in whose argument was nondeterministic (`--seed 124 --reuse --followers`).
- **Fix.** Such a job is announced after a commit. The search stops only at a frozen step, or at a whole output that is in a checkpoint.
- **Cost.** One sync for each such job, which no step waits for.
- **Test.** `a_repeatable_job_that_has_succeeded_never_runs_again` in crates/sim/tests/stories/standing.rs, and `check_job_stands` in every simulated run.
