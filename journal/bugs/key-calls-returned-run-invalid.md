# key-calls-returned-run-invalid

Status: fixed

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A restore forgets a run, `submit --resume s3://...` brings it back, and it deploys. Its `--key` then gives a run that is `invalid`, with exit 2, which means that nothing ran.
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `the_key_of_a_forgotten_run_is_refused_and_names_its_state` (crates/cli/tests/service/forgotten.rs).
