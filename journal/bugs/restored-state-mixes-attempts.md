# restored-state-mixes-attempts

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A restored state saved one output from a new attempt, beside another from the original's.
- **Cause.** Each sink compared only its own output, when it got there.
- **Fix.** A copy with an unfinished unrepeatable command, and an unfinished output that may differ between attempts, starts nothing without `--again` for that output.
- **Test.** `checks/cases/restored-state-mixes-attempts`.
