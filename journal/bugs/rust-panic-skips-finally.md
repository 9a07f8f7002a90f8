# rust-panic-skips-finally

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** A panic in a Rust treatment on the root aborted it, and `finally` never ran.
- **Cause:** The release profile aborted on any panic.
- **Fix:** A panic in a user's `new`, `item` or `end` is caught, and fails the step. The profile unwinds, and a hook aborts
  on every other panic, so that an engine's own bug still stops it whatever the profile.
- **Test:** `a_panic_in_a_users_treatment_fails_its_step` (crates/builtins/tests/builtins/typed.rs).
- **Cost:** The binary has tables for unwinding. Speed not measured.
