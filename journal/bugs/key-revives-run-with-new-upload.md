# key-revives-run-with-new-upload

Status: fixed

- **Found by** CI, after the fix of `key-takes-edit-for-download`.
- **How it showed.** After a database restore, `submit --key --download` with other sources gave exit 0.
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `the_key_of_a_forgotten_run_is_refused_and_names_its_state` (crates/cli/tests/service/forgotten.rs).
