# key-with-reuse-cannot-return

Status: fixed

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A restore forgets a run and the one that it reused. The very same `submit --key --reuse` is refused with "your team has no run", and without `--reuse` as "another request".
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `the_key_of_a_forgotten_run_is_refused_and_names_its_state` (crates/cli/tests/service/forgotten.rs).
