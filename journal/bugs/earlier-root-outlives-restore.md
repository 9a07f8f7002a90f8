# earlier-root-outlives-restore

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A root of 0.4.0 lived on through a restore, and deployed after its run had failed.
- **Cause.** Its briefing no longer named the lock that it watches.
- **Fix.** It does again.
- **Test.** `checks/cases/earlier-root-outlives-restore`.
