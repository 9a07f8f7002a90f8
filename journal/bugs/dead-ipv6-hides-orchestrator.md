# dead-ipv6-hides-orchestrator

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** If the first address of the orchestrator's name drops packets, its second is never tried. Needs nft, and
  isolate.
- **Likely cause.** crates/orchestrator/src/transport.rs:165 tries addresses in turn, under one timeout.
- **Tried.** Nothing yet.
- **A fix to try.** give each address a short time of its own.
- **Test.** `checks/open-bugs/tests/dead-ipv6-hides-orchestrator`, which is expected to fail.
