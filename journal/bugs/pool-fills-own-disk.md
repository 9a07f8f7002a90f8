# pool-fills-own-disk

Status: fixed
Class: B
Group: 20

- **Found by** a model.
- **How it showed.** On a host that runs as root, a pool's next item is laid out in the engine's own file system, which has
  room for only one. That takes it below the reserve, so each failing test counts as a full disk, and costs the engine, on a
  host with room to spare.
- **Likely cause.** The next item is laid out in the same file system, which holds one `disk` and the reserve
  (crates/commands/src/attempt/disk.rs:26), so :93 finds it below the reserve (read).
- **Elsewhere.** A `once` command would end the run as `over_limit`. With a `disk` of several GiB, the waiting item would
  take room that the running one needs (both read).
- **Fix.** A command with a `disk` has files on its engine only during its turn. They are laid out once it has that, and removed before it passes it on. It costs such a pool the overlap of both with the next command.
- **Test.** `checks/cases/pool-fills-own-disk`.
