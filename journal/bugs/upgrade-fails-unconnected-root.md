# upgrade-fails-unconnected-root

Status: fixed

- **Found by:** a model, testing the fix of `upgrade-strands-live-runs`.
- **How it showed:** After an upgrade of the service, a live root of 0.1.0 that had yet to ask for any engine ended as `no_engine`,
  without its handed-off `finally`.
- **Cause:** A root that no orchestrator has welcomed takes a denial as final. So it was never seen waiting, and wasn't replaced.
- **Fix:** An orchestrator welcomes a run of another version that is older than itself, and refuses each of its engines, but not for
  good. A run that begins later is still denied at once. Roots of `e4f34fd` then wait too, so they are no longer killed when adopted.
- **Test:** `another_version_is_only_put_off_if_its_run_is_older_than_the_orchestrator` (crates/orchestrator/tests). The case was also run
  by hand with builds of both releases: plain, with a `once` command, with an earlier engine, and with an upgraded `--orchestrator`.
- **Cost:** An old run with no service waits for its `--deadline` before it ends as `no_engine`. Speed not measured.
