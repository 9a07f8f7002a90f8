# rejecting-firewall-goes-unseen

Status: open
Class: C
Group: 13
Summary: `--isolate` starts beside `firewalld` or `iptables-legacy`, and sandboxes' connections then fail.

- **Found by** a model, on 0.5.0.
- **More** is in [rule-command-ends](../rule-command-ends.md).
- **Test.** None yet.
