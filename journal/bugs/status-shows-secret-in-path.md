# status-shows-secret-in-path

Status: fixed
Class: A
Group: 6

- **Found by** a model, trying [the root's mask](../rule-rights.md).
- **How it showed.** The events had `out-***`, and `status` the whole name.
- **Cause.** `status` and the service list outputs from the journal (`offshoot_storage::outputs`), and have no secrets to mask with.
- **Elsewhere.** Two others are fixed: [a `resume`'s refusal](resume-refusal-shows-secret.md), and [an approval's `by`](approvers-list-shows-secret.md).
- **Fix.** The journal notes the masked form of an output's path and of its staging, if that differs, and `status` and the service show that. Refusing such a path would have failed a bucket that is named after a word of a key in JSON.
- **Test.** `checks/cases/status-shows-secret-in-path`.
