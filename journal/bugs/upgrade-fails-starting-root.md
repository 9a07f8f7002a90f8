# upgrade-fails-starting-root

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** If a service is upgraded while a root of 0.1.0 is still waiting for a slow store to take its s3://
  state, that run ends as `no_engine` and is not resumed.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/upgrade-fails-starting-root`, which is expected to fail.
