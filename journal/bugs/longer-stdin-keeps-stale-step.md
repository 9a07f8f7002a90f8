# longer-stdin-keeps-stale-step

Status: fixed

- **How it showed.** A `repeatable` command loads `stdin()`, which is cut short, and a report is `after:` it. `resume` loads the
  whole input afresh, but the report is thawed or takes its checkpoint, and is saved with the short input's figures, with exit 0.
- **Fix.** [What a run has seen is never revised or forgotten](../rule-one-version.md). A longer input is refused.
- **Test.** `a_saved_end_is_final_though_nothing_is_acknowledged`, in `crates/cli/tests/runs/faults/input.rs`.
