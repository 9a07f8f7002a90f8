# sandbox-skips-local-name-server

Status: fixed

- **Found by** a model.
- **How it showed.** If the first name server is down, a sandbox does not ask a second that is on loopback or IPv6.
- **Likely cause.** name_servers() in sandbox.rs drops those lines.
- **Fix.** The network of [the rule for how a command ends](../rule-command-ends.md#the-network).
- **Test.** `checks/cases/sandbox-skips-local-name-server`.
