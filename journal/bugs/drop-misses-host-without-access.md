# drop-misses-host-without-access

Status: open
Class: A
Group: 15
Summary: After `cache drop`, a host that can't read the cache keeps its copies until that team next uses the cache there. That is so if the cache is on another machine's disk, or the host has no keys for its bucket. Start a run on that host, or wipe its scratch folder.

- **Found by** a model, as what remains of [cache-drop-leaves-other-hosts](cache-drop-leaves-other-hosts.md).
- **Cause.** Only roots need access to a cache, and `cache drop` knows no orchestrator.
- **A fix to try.** Have a service, or a `drop` that is given an orchestrator, pass the number on through that, which keeps it for hosts that join.
- **Considered.** The orchestrator could read the number for its hosts. But it often lacks access too, and hosts could then have it open any path or URL with its keys.
- **Test.** `checks/open-bugs/tests/drop-misses-host-without-access`, which is expected to fail.
