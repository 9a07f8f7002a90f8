# worker-file-unasked-without-leases

Status: open
Class: A
Group: 4
Summary: A worker that answers before it has closed a kept file has it saved cut, if the system grants no lease on that file: on NFS or SMB, off Linux, or if it is another user's and the engine isn't root.

- **Found by** a model.
- **How it showed.** As what remains after the fix of [worker-answer-cuts-kept-file](worker-answer-cuts-kept-file.md).
- **Cause.** Only a file's owner, or root, gets a lease, and not on NFS, SMB, macOS or Windows. With no answer the file passes.
- **A fix to try.** On Linux, ask the guard which files the worker's tree has open, as it does at a command's exit.
- **Test.** `checks/open-bugs/tests/worker-file-unasked-without-leases`, which is expected to fail.
