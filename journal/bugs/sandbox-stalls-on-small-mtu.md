# sandbox-stalls-on-small-mtu

Status: fixed
Class: B
Group: 13

- **How it showed.** The machine's interface has an MTU of 1,400, as in a VPN or many clouds, and a server's firewall drops ICMP. The machine's own downloads work, since it announces a segment size that fits. A sandbox announces 1,460, so every download of over one packet stands still.
- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** hang
- **Takes:** plain use: an MTU under 1,500, and ICMP dropped on the way
- **Promise:** ISO-6. The open jumbo bug says "TCP isn't affected"
- **Showed:** 2 of 2
- **0.4.0:** no
- **Cause:** `network.rs:77`: the pair has an MTU of 1,500, and nothing clamps the segment size
- **Fix.** The machine lowers the segment size in a sandbox's SYN to what its route carries. See [the design](../sandbox-network.md).
- **Test.** `checks/cases/sandbox-stalls-on-small-mtu`.
