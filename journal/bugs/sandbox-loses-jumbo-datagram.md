# sandbox-loses-jumbo-datagram

Status: open
Class: C
Group: 13
Summary: On a network with jumbo frames, a sandbox loses a UDP answer of over 1,500 bytes that came in one packet, until its sender has learnt the smaller size. TCP isn't affected.

- **Found by** a model, in private networks.
- **How it showed.** The machine's interface had an MTU of 9,000, and didn't forward. A Linux server answered three times with 4,000 bytes, and allowed
  fragments. The first answer was lost. With forwarding on, none was.
- **Likely cause.** `dup` (`PASS_ANSWERS` in crates/os/src/supervise/unix/network.rs) marks its copy as not to be fragmented, and a sandbox's pair has an MTU of 1,500.
