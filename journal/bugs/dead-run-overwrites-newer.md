# dead-run-overwrites-newer

Status: fixed

Found by a model, testing state.

**How it showed.** A root is killed while it names its files, and a new run then writes the folder and succeeds.
`cancel` or `resume` of the dead run puts its stale files over the new run's before it looks for a rival.

**Cause.** Recovery published the last commit first, and looked for a rival afterwards. `cancel` went the same way.

**Fix.** Opening a run looks for rivals at all published paths, and then prepares the unfinished commit again as a
whole, which refuses a younger run's file that isn't the one that was kept. Only then is anything shown. Objects are
checked likewise. `cancel` publishes nothing.

**Test.** `a_dead_run_leaves_a_newer_runs_files_alone`, in `crates/cli/tests/runs/saving/naming.rs`.

**Cost.** `resume` reads the journal several times, and reads back what the unfinished commit has staged. Speed not
measured.
