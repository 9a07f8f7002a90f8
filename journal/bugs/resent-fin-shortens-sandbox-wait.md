# resent-fin-shortens-sandbox-wait

Status: open
Class: A
Group: 13
Summary: With --isolate, if one side of a connection shuts its writing and has to send that packet twice, the machine forgets the connection after 120 s of quiet. What is sent later is lost, and the run may succeed.

- **Found by** a model, as what a fix left: see [the design](../sandbox-network.md).
- **Cause.** Conntrack takes a second FIN from the same side for the other side's, and goes to `time_wait`. A long `time_wait` would keep every ended connection, and use up the ports.
- **Test.** `checks/open-bugs/tests/resent-fin-shortens-sandbox-wait`.
