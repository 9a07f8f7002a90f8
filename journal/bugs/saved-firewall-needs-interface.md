# saved-firewall-needs-interface

Status: open
Class: B
Group: 13
Summary: On a machine with --isolate, what `nft list ruleset` has saved may not load while an interface that a sandbox used is missing, as a tunnel is at boot, and then none of that firewall loads. Save only your own tables.

- **Found by** a model, comparing with 0.5.0, whose table loads. It takes a connection, within the last day, to a next hop whose address had to be [learnt](../sandbox-network.md).
- **Cause.** The map `learnt` in `crates/os/src/supervise/unix/network.rs` holds interfaces by index, which `nft` prints as a name and looks up as it loads.
- **Tried.** A key of `oifname . rt ip nexthop`, on which nft 1.0.6 fails an assertion. The next hop alone would mix up two interfaces that have the same one.
- **Test.** `checks/open-bugs/tests/saved-firewall-needs-interface`.
