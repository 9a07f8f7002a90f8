# interface-restart-cuts-sandbox-upload

Status: fixed
Class: A
Group: 13

- **How it showed.** A sandboxed command has sent a file and exited, and its receiver is slow. The machine's interface is restarted with the same address, which the machine's own connections outlast. The sandbox's is reset, so the end of the file is lost, and its run has succeeded.
- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** loss with exit 0 (the receiver sees a reset)
- **Takes:** ordinary fault: the interface goes down and up, or its address is removed and added again
- **Promise:** ISO-6; the fix of `sandbox-drops-sent-bytes`
- **Showed:** 4 of 4
- **0.4.0:** no
- **Cause:** `network.rs:34`: `masquerade` drops its entries with the interface, and `fully-random` can't give the same port again
- **Fix.** TCP gets its address by `snat`, whose entries outlast a restart. See [the design](../sandbox-network.md).
- **Test.** `checks/cases/interface-restart-cuts-sandbox-upload`, `late-interface-restart-cuts-sandbox` and `sandbox-follows-machines-address`.
