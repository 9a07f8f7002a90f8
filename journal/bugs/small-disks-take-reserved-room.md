# small-disks-take-reserved-room

Status: open
Class: B
Group: 20
Summary: A host reserves only the `disk` that an engine asks for, but gives it a file system that takes over 1.1 GiB more. So idle engines that asked for 10 MiB each use up the room that a large one was granted, and its command fails.

- **Found by** a model.
- **How it showed.** A host reserves only the `disk` that an engine asks for, but gives it a file system that takes over 1.1
  GiB more. So idle engines that asked for 10 MiB each use up the room that a large one was granted, and its command fails.
- **Likely cause.** crates/commands/src/attempt/disk.rs:26 allocates (`disk` + 1 GiB) * 9/8 and spares only 4 GiB, whatever
  is promised to others. crates/orchestrator/src/backend/hosts/placement.rs:51 reserves only `disk`.
- **Elsewhere.** A small engine that starts later takes the room of a running large one that got no file system (read).
- **Tried.** Nothing yet.
- **A fix to try.** Reserve what the file system takes, or make none out of room that the host has offered.
- **Test.** `checks/open-bugs/tests/small-disks-take-reserved-room`, which is expected to fail.
