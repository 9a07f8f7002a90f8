# worker-file-unasked-off-linux

Status: open
Class: A
Group: 4
Summary: On macOS, a worker that answers before it has closed a kept file has it saved cut. Have it close its files first.

- **Found by** a model, by reading, as what remains of [worker-file-unasked-without-leases](worker-file-unasked-without-leases.md).
- **Cause.** Only Linux is asked who has a file open. On Windows an open file should keep the item's folder from being moved. Neither was tried.
- **A fix to try.** `proc_listpidspath`.
- **Test.** None, for want of such a machine.
