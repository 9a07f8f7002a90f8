# upgraded-run-escapes-group

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A run of 0.4.0 was resumed by hand after a later one had deployed.
- **Cause.** Its record names no group.
- **Fix.** The service leaves each resumable run's place in its state, whenever the notes have a new home.
- **Test.** `checks/cases/upgraded-run-escapes-group`.
