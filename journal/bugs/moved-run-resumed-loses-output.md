# moved-run-resumed-loses-output

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A moved run's state was finished by hand, and its outputs expired.
- **Cause.** Only the service refused to resume it.
- **Fix.** The move marks the state, and `resume` refuses it.
- **Test.** `checks/cases/moved-run-resumed-loses-output`.
