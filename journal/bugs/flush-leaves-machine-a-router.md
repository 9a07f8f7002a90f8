# flush-leaves-machine-a-router

Status: fixed

- **Found by** a model, before the change that caused it was released.
- **How it showed.** After `nft flush ruleset`, a machine with `--isolate` routed between its neighbours until the next sandbox started.
- **Fix.** No interface but a sandbox's own is made to forward: see [the network](../rule-command-ends.md#the-network).
- **Test.** `checks/cases/sandbox-network-stays-closed`.
