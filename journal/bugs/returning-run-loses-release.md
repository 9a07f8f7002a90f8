# returning-run-loses-release

Status: fixed

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A restore forgets a waiting run of 0.3.0. Its `--key` brings it back on this release, although `--releases` has 0.3.0, so it fails if its program uses something that has changed.
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `the_key_of_a_forgotten_run_is_refused_and_names_its_state` (crates/cli/tests/service/forgotten.rs).
