# killed-launch-leaves-empty-folder

Status: open
Class: C
Group: 19
Summary: A supervisor that is killed just as it makes an engine's folder leaves that folder, with no data in it.

- **Found by** a model, fixing [killed-launch-leaves-folder](killed-launch-leaves-folder.md).
- **How it showed.** A supervisor that is killed just as it makes an engine's folder leaves that folder, with no data in it.
- **Likely cause.** The folder, its lock and its record are made by separate calls.
- **Test.** `checks/open-bugs/tests/killed-launch-leaves-empty-folder`, which is expected to fail.
