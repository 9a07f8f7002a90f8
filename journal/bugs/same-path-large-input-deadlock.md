# same-path-large-input-deadlock

Status: open
Class: B
Group: 18
Summary: Two runs with `same_path` steps can wait for one another if the input that waits is over half of the free disk. One then ends as `over_limit` at its `--deadline`, though both could have finished.

- **Found by** a model.
- **Cause.** A step takes its path before its input has come, so it can hold that while its producer waits for another.
- **Narrowed.** It used to hang for good. The wait now has the deadline, so a run ends by name and frees its paths. See [the
  rule](../rule-deadlines.md), and `checks/cases/same-path-circle-ends-at-deadline`.
- **Way round.** `resume` the run that ended, or run one at a time.
- **A fix to try.** Take paths in the program's order. That needs the plan in the runner of commands. Holding a step until its input has
  begun would mend the test, but not a step that reads many `same_path` items, so it wasn't built.
