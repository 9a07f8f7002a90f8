# sandbox-forgets-half-closed-connection

Status: fixed
Class: A
Group: 13

- **How it showed.** With --isolate, the machine forgets a connection that one side has shut for writing after 60 s of quiet. A command that sends to a receiver which has nothing to say then loses the rest of its data, and its run succeeds. One that shuts its own side and waits for an answer never gets it. Without a sandbox both work.
- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** loss with exit 0; hang
- **Takes:** plain use: one side shuts its writing, then 60 s of quiet
- **Promise:** ISO-6, "a command reaches all that its host can"
- **Showed:** 4 of 4, with forwarding on and off
- **0.4.0:** no
- **Cause:** `os/src/supervise/unix/network.rs:34`: conntrack drops a half-closed entry after 60 s. The next packet gets another random port, or is rejected
- **Fix.** Both tables keep a half-closed or stalled connection as long as an open one, five days. That leaves [resent-fin-shortens-sandbox-wait](resent-fin-shortens-sandbox-wait.md). See [the design](../sandbox-network.md).
- **Test.** `checks/cases/sandbox-forgets-half-closed-connection`.
