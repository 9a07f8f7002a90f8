# upgrade-kills-root-of-old-orchestrator

Status: fixed

- **Found by:** a model, testing the fix of `upgrade-strands-live-runs`, which caused it. A model fixed it.
- **How it showed:** A service that was upgraded before its `--orchestrator` killed old roots that were about to get their engines.
- **Cause:** Every orchestrator was taken to be of the service's release.
- **Fix:** With `--orchestrator`, a root is replaced only once it says that its version was refused.
- **Test:** `a_root_of_an_earlier_release_is_spared_while_it_may_still_get_on` (crates/cli/tests/service/restoring.rs).
- **Cost:** None; speed not measured.
