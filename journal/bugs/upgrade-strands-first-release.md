# upgrade-strands-first-release

Status: fixed

- **Found by:** a model, running the case of `upgrade-strands-live-runs` with `e4f34fd`. A model fixed it.
- **How it showed:** Its live runs still ended as `no_engine` after an upgrade, without their `finally`.
- **Cause:** That release's root fails as soon as it is refused an engine, so it is never seen waiting for one.
- **Fix:** It is replaced as soon as it is adopted, unless its program has a `once` command, which that could lose.
- **Test:** `a_root_of_the_first_release_is_replaced_at_once_unless_it_has_a_once_command` (crates/cli/tests/service/restoring.rs).
- **Cost:** One of the run's resumes. Left as it was: with a `once` command or with `--orchestrator`, such a run that needs another engine ends as
  `no_engine`, and must be resumed by hand.
