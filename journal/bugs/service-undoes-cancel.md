# service-undoes-cancel

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** After a crash, `offshoot cancel` of a served run's folder ran its `finally`. The service then resumed the
  run, which deployed.
- **Cause.** A cancel that the service hadn't asked for was taken for the shutdown of an earlier release's root.
- **Fix.** It stands if the journal shows a root after the last one that the service started.
- **Test.** `a_cancel_by_hand_after_a_crash_stands`, in `crates/cli/tests/service/interruptions.rs`.
- **Cost.** None. A run whose last served root was of an earlier release has no such note, and is still resumed.
