# restored-state-forgets-rejection

Status: fixed

- **Found by** a model.
- **How it showed.** A restored data folder asks again for an approval that was rejected.
- **Fix.** A restored queue fails its open runs, also those that wait. See [the rule for restores](../rule-restores.md).
- **Test.** `a_copy_asks_for_no_approval_and_runs_nothing_until_it_is_resumed` (crates/cli/tests/service/standing.rs).
