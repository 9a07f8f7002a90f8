# rust-state-not-read-back

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** After a lost engine, a Rust treatment's state with a skipped field came back shifted. One with a
  `serde_json::Value` never came back.
- **Cause:** postcard has no field names and can't describe itself, and nothing read a state back before trusting it.
- **Fix:** A state is saved in postcard or else in JSON, and only if it is seen to come back the same. Trailing bytes make a
  stored one stale.
- **Test:** `a_state_that_postcard_would_misread_is_restored_as_it_was` (crates/builtins/tests/builtins/typed.rs).
- **Cost:** Each checkpoint of a user's state is encoded and decoded several times. New runs have a tag before the state.
  Speed not measured.
