# forgotten-run-fails-on-fresh-checkout

Status: fixed

- **Found by** a model.
- **How it showed.** After a restore, the same `--key` is to bring a forgotten run back. From a fresh checkout, whose files
  have the same bytes and later times, it fails that run for good.
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `the_key_of_a_forgotten_run_is_refused_and_names_its_state` (crates/cli/tests/service/forgotten.rs).
