# ending-in-outage-leaves-reports-open

Status: open
Class: A
Group: 12
Summary: If a service's run fails or is cancelled while its bucket is away, its events there lack `run_finished`, and its last lines and artifacts are missing. Its status is right.

- **Found by** a model, by reading, while it fixed [events-lack-their-end](events-lack-their-end.md), of which this is what is left.
- **Cause.** The store may be why a run failed, so its ending doesn't wait for it. Nothing later sends what the root has left, or closes its series, unless the run is resumed.
- **A fix to try.** Keep a row for each run that is still to be closed, as for its tally.
- **Test.** `checks/open-bugs/tests/ending-in-outage-leaves-reports-open`, which is expected to fail.
