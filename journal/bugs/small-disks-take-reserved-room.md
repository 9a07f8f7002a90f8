# small-disks-take-reserved-room

Status: fixed
Class: B
Group: 20

- **Found by** a model.
- **How it showed.** A host reserves only the `disk` that an engine asks for, but gives it a file system that takes over 1.1
  GiB more. So idle engines that asked for 10 MiB each use up the room that a large one was granted, and its command fails.
- **Likely cause.** crates/commands/src/attempt/disk.rs:26 allocates (`disk` + 1 GiB) * 9/8 and spares only 4 GiB, whatever
  is promised to others. crates/orchestrator/src/backend/hosts/placement.rs:51 reserves only `disk`.
- **Elsewhere.** A small engine that starts later takes the room of a running large one that got no file system (read).
- **Fix.** `Limits::own_disk_bytes` gives the size of the file system, and a host reserves that for each one that it makes.
- **Test.** `a_host_reserves_what_an_engines_own_file_system_takes`, in `crates/orchestrator`.
