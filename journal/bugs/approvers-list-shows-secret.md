# approvers-list-shows-secret

Status: fixed
Class: A
Group: 6

- **Found by** a model, on 0.5.0 too. It takes a secret that a command has printed as data.
- **Cause.** `crates/run/src/approvals.rs` stores `by` as it is, to compare names with, and all readers show that. Only the name is masked.
- **Fix.** The approval that everybody reads has masked names. Its note keeps the real ones beside it, only to compare with, so a person whose name has part of a secret may still answer.
- **Test.** `checks/cases/approvers-list-shows-secret`.
