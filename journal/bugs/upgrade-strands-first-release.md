# upgrade-strands-first-release

Status: fixed

- **Found by:** a model, running the case of `upgrade-strands-live-runs` with `e4f34fd`. A model fixed it.
- **How it showed:** Its live runs still ended as `no_engine` after an upgrade, without their `finally`.
- **Cause and fix:** Those of [upgrade-fails-unconnected-root](upgrade-fails-unconnected-root.md). The first guess was that this
  release never waits for an engine that is refused, so its roots were killed when adopted. That left those with a `once` command.
- **Test:** `a_root_of_the_first_release_is_replaced_only_when_it_needs_an_engine` (crates/cli/tests/service/restoring.rs).
- **Cost:** One of the run's resumes.
