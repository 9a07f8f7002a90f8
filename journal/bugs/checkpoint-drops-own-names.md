# checkpoint-drops-own-names

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A folder checkpoint comes back without its files that have names like Offshoot's own. The log says that
  the command carries on from it, and the run saves a short result with exit 0.
- **Cause.** The walks of a checkpoint used a glob that hides Offshoot's own names.
- **Fix.** They take everything.
- **Test.** `checks/cases/checkpoint-drops-own-names`, which fails with 0.3.0.
- **Cost.** None.
