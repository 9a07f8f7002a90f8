# half-used-again-is-spent

Status: fixed
Class: C
Group: 17

- **Found by** a model, as it fixed [approval-spends-again](approval-spends-again.md).
- **How it showed.** A restored run had one `--again` for two `once` commands, with an approval between them. Once approved, it failed and asked for that name again.
- **Cause.** A parked root can't hand back a name that it has used, or the first command could start once more.
- **Fix.** Such a run keeps its root, if its state is a copy or an earlier root has left a command unfinished.
- **Cost.** It holds a place of `--concurrency` while it waits.
- **Test.** `checks/cases/half-used-again-is-spent`.
