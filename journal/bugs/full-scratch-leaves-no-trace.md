# full-scratch-leaves-no-trace

Status: open

- **Found by** a model, as what remains after the fix of [full-scratch-unnoticed](full-scratch-unnoticed.md).
- **How it showed.** `try` catches a command that fails for a full scratch disk, if the disk is full only between two
  looks or refuses one request whole, and the command doesn't log "No space left on device".
- **Cause.** The system keeps no record of a refused write, or of how full a disk has been.
- **Tried.** Blaming the disk whenever it could have filled was
  [half-empty-scratch-blamed](half-empty-scratch-blamed.md). Two more designs were tried outside the engine, on a 100 MiB
  `tmpfs`.
  - *Judging by what a parent can see.* A program whose `fallocate` was refused for room, and the same one failing for a
    bad argument, gave the same status, counts in `/proc/self/io`, free blocks and `inotify` events. One that filled the
    disk and removed its file differed from one that wrote to `/dev/null` and a small file only by 0.05% in `wchar`. So
    any rule on those either misses this or blames the disk for a command's own failure.
  - *Tracing only the writes,* with `strace -f --seccomp-bpf`. That does see the refusal. But 100,000 writes of 4 KiB took
    5.5 s in place of 0.08 s, on a busy machine, and `gdb` could no longer run a program.
- **Test.** `checks/open-bugs/tests/full-scratch-leaves-no-trace`, which is expected to fail.
- **Cost.** None.
