# sandbox-ignores-source-of-route

Status: open
Class: C
Group: 13
Summary: With --isolate, a sandbox's packets have the interface's first address in the next hop's network, even if the route's `src` or the machine's own SNAT rule names another. A server that admits only that other address refuses them.

- **Found by** a model, comparing a sandbox with its host. 0.5.0 does the same.
- **Cause.** `masquerade`, whose choice `crates/os/src/supervise/unix/network.rs` follows, doesn't read a route's `src`. Of two NAT chains with one priority, the later comes first.
- **Test.** `checks/open-bugs/tests/sandbox-ignores-source-of-route`, for the route.
