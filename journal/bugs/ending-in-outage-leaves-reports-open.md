# ending-in-outage-leaves-reports-open

Status: fixed
Class: A
Group: 12

- **Found by** a model, by reading, while it fixed [events-lack-their-end](events-lack-their-end.md), of which this is what is left.
- **Cause.** The store may be why a run failed, so its ending doesn't wait for it. Nothing later sends what the root has left, or closes its series, unless the run is resumed.
- **Fix.** A run stays due for its tally until its events have been read. If they lack an ending then, the service sends what the root has left, and closes them. A root on a host keeps what it couldn't send.
- **Test.** `checks/cases/ending-in-outage-leaves-reports-open`.
