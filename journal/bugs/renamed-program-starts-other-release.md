# renamed-program-starts-other-release

Status: fixed
Class: B
Group: 7

- **Found by** a model.
- **How it showed.** After `install -b`, a service started the other release for its own runs.
- **Cause.** Only a removed program was followed.
- **Fix.** A renamed one is too.
- **Test.** `checks/cases/renamed-program-starts-other-release`.
