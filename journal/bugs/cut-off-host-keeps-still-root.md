# cut-off-host-keeps-still-root

Status: fixed
Class: C
Group: 10

- **Found by** a model, by reading. It is a cost of [the rule](../rule-holding-still.md): such a root used to stop after a lease, and be started on another host.
- **Cause.** The host still reaches its replica, so nothing ends the root's term. A replica that is cut off does lose its runs.
- **Fix.** A host whose lookout has had no answer for 10 s says so over the tether. After 12 s of that, during which its own looks were answered, the replica ends the term. The next term replaces the root
  if that holds still, and otherwise leaves it alone. A replica of 0.5.0 can't read the news, and ends the term at once.
- **Left.** [cut-off-host-loses-once-command](cut-off-host-loses-once-command.md).
- **Test.** `a_root_whose_host_alone_loses_the_store_is_replaced_on_another` in `crates/cli/tests/service/roots_on_hosts.rs`.
