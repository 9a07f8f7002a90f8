# lease-thread-waits-for-bulk

Status: open
Class: C
Group: 10
Summary: The thread of leases can wait for a lock that a bulk thread holds, once for 1.9 s.

- **Found by** a model, on 0.5.0.
- **More** is in [lease-depth](../lease-depth.md).
- **Test.** None yet.
- **Not tried** with the rest of its group, for lack of time. [That rule](../rule-holding-still.md) doesn't touch it.
