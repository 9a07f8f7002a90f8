# s3-resume-spoils-rival-by-clock

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** With the store's clock behind the root's, `resume` of a killed run put its object among those of a later
  run, and only then failed.
- **Cause:** Another run's object counted as a rival's only if its date, by the store's clock, was after the run's start.
- **Fix:** A commit notes each object of another run that it means to replace. Any other is a rival's, and so is any where a
  completion was noted. The dates are compared only for a commit that couldn't look: one of an earlier release, or with keys
  that may not read.
- **Test:** `a_resume_leaves_a_later_runs_objects_alone_though_the_stores_clock_is_behind`
  (crates/cli/tests/runs/transfers/completions.rs).
- **Cost:** A journal entry for each sink, and for each such object. Speed not measured.
