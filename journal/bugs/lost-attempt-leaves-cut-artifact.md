# lost-attempt-leaves-cut-artifact

Status: fixed
Class: A
Group: 12

- **Found by** a model. After a root's kill, an artifact was served with 524,288 of 848,894 bytes.
- **Cause.** Pieces were added to the file under its final name, and none said that it was the last.
- **Fix.** The last piece says so. Until it comes, the file is in `commands.arriving`. With a local state it is then synced, which costs one sync for each file. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/lost-attempt-leaves-cut-artifact`, and a seeded test in `logs/attachments.rs`.
