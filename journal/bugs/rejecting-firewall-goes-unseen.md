# rejecting-firewall-goes-unseen

Status: open
Class: C
Group: 13
Summary: `--isolate` starts beside `firewalld` or `iptables-legacy`, and sandboxes' connections then fail.

- **Found by** a model, on 0.5.0.
- **More** is in [rule-command-ends](../rule-command-ends.md).
- **Why it stays.** A last rule that rejects doesn't tell whether an earlier one lets sandboxes pass, so a refusal could stop a machine that works. It takes a probe through the real chains.
- **Test.** None yet.
