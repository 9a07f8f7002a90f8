# sandbox-misses-new-interface

Status: fixed
Class: C
Group: 13

- **How it showed.** A machine that doesn't forward gets another interface, such as a VPN's, while a sandboxed command runs. The machine reaches what is behind it, but the command gets no answer from there until some other sandbox starts.
- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** needless failure
- **Takes:** an interface that appears while a command runs, with forwarding off
- **Promise:** "a command reaches all that its host can"
- **Showed:** 2 of 2
- **0.4.0:** no
- **Cause:** `network.rs:87`: one rule for each interface that exists as a sandbox starts
- **Fix.** The rule names the interfaces that forward, and copies answers from all others. See [the design](../sandbox-network.md).
- **Test.** `checks/cases/sandbox-misses-new-interface`.
