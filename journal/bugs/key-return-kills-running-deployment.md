# key-return-kills-running-deployment

Status: fixed

- **Found by** a model, testing restores of the replicas' database.
- **How it showed.** A restore forgets a group's running deployment and the run queued behind it. If the later `--key` is repeated
  first, the repeat of the earlier one cancels its run in the middle of its `once` command, though nobody gave `--supersede` and
  the later run hasn't begun.
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_groups_next_run_waits_for_the_root_of_a_forgotten_one` (crates/cli/tests/service/forgotten.rs).
