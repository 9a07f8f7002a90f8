# upgrade-fails-starting-root

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** If a service was upgraded while a root of 0.1.0 was still waiting for a slow store to take its s3:// state, that run
  ended as `no_engine` and was not resumed.
- **Cause.** An orchestrator puts off a run of another version only if that is the older of the two, and a root counts its age from when it
  has its state. So this one was denied for good.
- **Fix.** The service's own orchestrator has no runs but the service's, so it puts off each one of another version, and the service replaces
  the root. An `--orchestrator` can't tell such a root from a new run of the old release, and still refuses it by its version.
- **Test.** `a_root_of_an_earlier_release_that_starts_after_the_upgrade_is_only_put_off`, in `crates/cli/tests/service/restoring.rs`.
- **Cost.** One of the run's resumes.
