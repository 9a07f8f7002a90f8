# cancel-waits-for-folders-save

Status: open
Class: C
Group: 15
Summary: A cancel that comes just after a command with `cache_folders` has ended by itself waits for the sync of the scratch disk that is already under way.

- **Found by** a model, while fixing [cancel-waits-for-disk-sync](cancel-waits-for-disk-sync.md).
- **To see it.** Run a short command under `strace -f --seccomp-bpf -e trace=syncfs -e inject=syncfs:delay_enter=6s`, and cancel 1 s after its end. That took 6.4 s.
- **Cause.** `Slot::hand_hashes_on` calls `syncfs`, which can't be interrupted, and a process can't exit while one of its threads is in it.
- **A fix to try.** Sync only the files that aren't marked as synced, with a look for a stop between them. A descriptor that is opened after a write has
  failed may not be told of it, so that needs another proof, such as reading them back.
- **Test.** None yet.
