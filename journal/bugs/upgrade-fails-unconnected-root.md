# upgrade-fails-unconnected-root

Status: open

- **Found by:** a model, testing the fix of `upgrade-strands-live-runs`.
- **How it showed:** After an upgrade of the service, a live root of 0.1.0 that had yet to ask for any engine ended as `no_engine`,
  without its handed-off `finally`.
- **Cause:** A root that no orchestrator has welcomed takes a refusal as permanent. So it is never seen waiting, and isn't replaced.
- **Tried:** A root of `e4f34fd` is replaced at once where that is safe (`upgrade-strands-first-release`). Doing so for every old root
  would also kill those that could finish. Not tried: the orchestrator could hang up on an old root without an answer, so that it waits.
