# cancelled-key-supersedes-group

Status: fixed

- **Found by** a model, testing the fix of `key-revives-cancelled-run`.
- **How it showed.** A group's run is cancelled in the queue, a restore forgets it, and its `--key` brings it back. It never
  starts, but supersedes the group's earlier runs, which then can't be resumed.
- **Fix.** A forgotten run doesn't come back: its key is refused, and the refusal names its state. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_forgotten_run_neither_follows_nor_supersedes_a_later_one` (crates/cli/tests/service/forgotten.rs).
