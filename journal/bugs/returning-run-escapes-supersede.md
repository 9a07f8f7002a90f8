# returning-run-escapes-supersede

Status: fixed

- **Found by** a model, testing the fix of `key-return-kills-running-deployment`, which caused it.
- **How it showed.** A restore forgets a group's running run, and a later one is submitted with `--supersede`. When its `--key`
  brings the first back, it isn't cancelled. It deploys, and then the later one does.
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_forgotten_run_neither_follows_nor_supersedes_a_later_one` (crates/cli/tests/service/forgotten.rs).
