# sandbox-loses-jumbo-datagram

Status: fixed
Class: C
Group: 13

- **Found by** a model, in private networks.
- **How it showed.** The machine's interface had an MTU of 9,000, and didn't forward. A Linux server answered three times with 4,000 bytes, and allowed
  fragments. The first answer was lost. With forwarding on, none was.
- **Likely cause.** `dup` (`PASS_ANSWERS` in crates/os/src/supervise/unix/network.rs) marks its copy as not to be fragmented, and a sandbox's pair has an MTU of 1,500.
- **Fix.** The pair has an MTU of 65,535, and the sandbox's route one of 1,500. See [the design](../sandbox-network.md).
- **Test.** `checks/cases/sandbox-loses-jumbo-datagram`.
