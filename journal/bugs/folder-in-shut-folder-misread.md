# folder-in-shut-folder-misread

Status: fixed
Class: C
Group: 21

- **Found by** a model, which compared downloads with their source. It is a form of [unreadable-output-breaks-service](unreadable-output-breaks-service.md).
- **Showed.** Without root, a folder inside one that its owner can't enter was downloaded with mode 700, and a resume said that it had gone.
- **Cause.** Both took a refusal for an answer: `mode_without_acl` for an ACL, and `recall_written` for a missing folder.
- **Fix.** The download opens the way first. Every read of an `OwnedTree` now holds its lock, so that no other reader shuts the way
  meanwhile. A refusal gives no notice.
- **Test.** `checks/cases/folder-in-shut-folder-misread`.
