# failed-submit-runs-anyway

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** The first try at a submission fails after more than 5 s. Here the service's disk stalls for 9 s, and
  nginx gives up after 7. The result: no second try, exit 1, and only "the server said 504 Gateway Timeout". The run goes
  ahead, and submitting again runs its `once` command a second time.
- **Cause.** At 0.3.0: crates/service/src/client/mod.rs:31,268,313. The 5 s that are meant for a service which isn't there
  count from before the first try, and also hold when the request may have arrived. The hidden key is never shown.
- **Fix.** A request that may have arrived is repeated for ten minutes, and the last error names the key.
- **Test.** `checks/cases/failed-submit-runs-anyway`.
- **Cost.** Not measured.
