# waiting-reader-delays-piped-failure

Status: fixed
Class: C
Group: 18

- **Found by** a model, in every run. 0.5.0 does the same.
- **Cause.** The failure counts once a reader needs it, and a hand-off with no engine says so only of its `files` (`execution/demand.rs`).
  It gets no slot while its input is empty.
- **Fix.** A hand-off that waits for a slot answers for every input of its only command.
- **Test.** `checks/cases/waiting-reader-delays-piped-failure`.
