# full-scratch-leaves-no-trace

Status: fixed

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
- **Fix.** A failure counts only on a disk that kept a reserve of 1 GiB, and had room for the step's `disk`. The extrapolation
  of free space and the search of logs are gone. What the engine's commands have written counts towards `disk`, or a step that
  used what it asked for could never fail. One request for more than all of that, refused whole, still counts as the command's failure.
- **Test.** In `attempts::forced_ends` of `crates/cli/tests/runs`:
  `a_scratch_disk_that_was_filling_up_is_blamed_though_the_command_says_nothing` and the one after it.
- **Cost.** [half-empty-scratch-blamed](half-empty-scratch-blamed.md) is back by choice: with under 1 GiB free, a command's own
  failure ends the run as `over_limit`. Each of a worker's items now costs a look at the disk.
