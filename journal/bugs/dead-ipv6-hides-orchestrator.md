# dead-ipv6-hides-orchestrator

Status: fixed

- **Found by** a model.
- **How it showed.** If the first address of the orchestrator's name drops packets, its second is never tried. Needs nft, and
  isolate.
- **Cause.** A name's addresses were tried in turn, under one time-out.
- **Fix.** Each has a head start of 250 ms, and then the next is tried too.
- **Test.** `checks/cases/dead-ipv6-hides-orchestrator`.
- **Cost.** None known.
