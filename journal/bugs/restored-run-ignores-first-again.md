# restored-run-ignores-first-again

Status: fixed

- **Found by:** a model, trying [the rule for restores](../rule-restores.md) before its release.
- **How it showed.** `submit --resume --again` of a run that was queued in a backup failed, and asked for that same option. A second try worked.
- **Fix.** A first root gets the names in its briefing.
- **Test.** `again_holds_for_the_first_root_of_a_run_that_was_queued_in_a_backup` (service/standing.rs).
