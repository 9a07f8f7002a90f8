# sandbox-gives-peer-wrong-address

Status: fixed
Class: C
Group: 13

- **Found by** a model, comparing a sandbox with its host and with 0.5.0. It was never released.
- **How it showed.** On an interface with an address for each of two peers, a sandbox's TCP connections to both had the first.
- **Cause and fix.** The list of sources took an address's network from its own end. It now takes the peer's, as the kernel does.
- **Test.** `checks/cases/sandbox-gives-peer-wrong-address`.
