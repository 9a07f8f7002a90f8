# resent-fin-shortens-sandbox-wait

Status: fixed
Class: A
Group: 13

- **Found by** a model, as what a fix left: see [the design](../sandbox-network.md).
- **Cause.** Conntrack takes a second FIN from the same side for the other side's, and goes to `time_wait`. A long `time_wait` would keep every ended connection, and use up the ports.
- **Fix.** The rules note each FIN's sender. One that comes again passes conntrack as an URG, and is put back behind it. The flags are written as raw bytes, since the kernel refused a write that took in the header's length.
- **Test.** `checks/cases/resent-fin-shortens-sandbox-wait`.
