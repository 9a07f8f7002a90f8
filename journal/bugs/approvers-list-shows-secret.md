# approvers-list-shows-secret

Status: open
Class: A
Group: 6
Summary: If a program puts a secret in an approval's `by`, the run's status, its stderr and the list of runs show it.

- **Found by** a model, on 0.5.0 too. It takes a secret that a command has printed as data.
- **Cause.** `crates/run/src/approvals.rs` stores `by` as it is, to compare names with, and all readers show that. Only the name is masked.
- **A fix to try.** Store a masked copy to show. Masking the list itself would lock out a person whose name has 8 bytes of a secret.
- **Test.** `checks/open-bugs/tests/approvers-list-shows-secret`.
