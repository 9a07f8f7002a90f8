# worker-file-unasked-without-leases

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** As what remains after the fix of [worker-answer-cuts-kept-file](worker-answer-cuts-kept-file.md).
- **Cause.** Only a file's owner, or root, gets a lease, and not on NFS, SMB, macOS or Windows. With no answer the file passes.
- **Fix.** Where a lease gives no answer, `/proc` is searched for the item's open files. Left open: `worker-file-unasked-off-linux`.
- **Test.** `checks/cases/worker-file-unasked-without-leases`.
