# status-shows-secret-in-path

Status: open
Class: A
Group: 6
Summary: If a program names an output after a secret, `status` shows that path unmasked.

- **Found by** a model, trying [the root's mask](../rule-rights.md).
- **How it showed.** The events had `out-***`, and `status` the whole name.
- **Cause.** `status` and the service list outputs from the journal (`offshoot_storage::outputs`), and have no secrets to mask with.
- **Elsewhere.** Two others are fixed: [a `resume`'s refusal](resume-refusal-shows-secret.md), and [an approval's `by`](approvers-list-shows-secret.md).
- **Tried.** Nothing yet.
- **A fix to try.** Journal each output's masked name beside its path, or refuse a path that holds a secret.
- **Test.** `checks/open-bugs/tests/status-shows-secret-in-path`.
