# outage-drops-again

Status: open
Class: B
Group: 10
Summary: A `resume --again` that resumes itself after an outage of its store forgets that option. The run then fails, although the command hasn't started again.

- **Found by** a model, in 3 of 3 runs. With no outage it succeeds.
- **Promise.** RES-8: the root waits for its store and resumes itself. docs/commands.md: `--again` "holds for one `resume`".
- **Cause.** `WayBack::take` (crates/cli/src/returning.rs) makes the next `resume` with no `--again`, and the names aren't stored.
- **A fix to try.** Journal the names as grants that only a start spends. That also mends `approval-spends-again` and `parked-run-forgets-again`.
- **Test.** `checks/open-bugs/tests/outage-drops-again`.
