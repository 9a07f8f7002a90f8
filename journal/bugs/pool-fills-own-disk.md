# pool-fills-own-disk

Status: open
Class: B
Group: 20
Summary: On a host that runs as root, a pool's next item is laid out in the engine's own file system, which has room for only one. That takes it below the reserve, so each failing test counts as a full disk, and costs the engine, on a host with room to spare.

- **Found by** a model.
- **How it showed.** On a host that runs as root, a pool's next item is laid out in the engine's own file system, which has
  room for only one. That takes it below the reserve, so each failing test counts as a full disk, and costs the engine, on a
  host with room to spare.
- **Likely cause.** The next item is laid out in the same file system, which holds one `disk` and the reserve
  (crates/commands/src/attempt/disk.rs:26), so :93 finds it below the reserve (read).
- **Elsewhere.** A `once` command would end the run as `over_limit`. With a `disk` of several GiB, the waiting item would
  take room that the running one needs (both read).
- **Tried.** Nothing yet.
- **A fix to try.** Leave room for the items that wait, or lay them out only if there is some.
- **Test.** `checks/open-bugs/tests/pool-fills-own-disk`, which is expected to fail.
