# lost-key-says-nothing-ran

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** The key for secrets is replaced or lost while a run with a submitted secret is between two roots. Here
  it waits for an approval, after a `once` deployment to staging. The result: `invalid` in the API, and exit 2 from `submit
  --wait`. A script that submits again on "nothing ran" repeats the `once` command. `finally` doesn't run, and the message
  doesn't say so.
- **Cause.** At 0.3.0: crates/service/src/queue/secrets.rs:68 gives `Error::Invalid`. For that,
  crates/service/src/queue/supervisor/mod.rs:198 picks `Invalid` unless the run has a root elsewhere. It looks at neither
  `has_run` nor `has_waited`, and skips `wind_up`.
- **Fix.** A run that has had a root is wound up as `failed` when no other can start.
- **Test.** `checks/cases/lost-key-says-nothing-ran`.
- **Cost.** Not measured.
